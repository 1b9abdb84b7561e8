"""What a directory's rename replaces without having seen it."""

from conftest import running
from harness import PATIENCE, paths


def test_directories_renamed_to_one_name_at_two_sites_lose_no_file(tmp_path):
    with running(tmp_path, "--sites", "arden,brisk") as cluster:
        here, there = sessions = [cluster.connect(site, "c") for site in ("arden", "brisk")]
        for session in sessions:
            site = session.site
            session.put_many({f"{site}/{name}": site.encode() for name in ("manifest", site)})
        cluster.dev("partition", "brisk")
        for session in sessions:
            session.rename(session.site, "out")
        cluster.dev("heal")
        for session, other in (here, there), (there, here):
            session.wait_for(other.token(), PATIENCE)
            assert paths(session.list("out")) == ["out/arden", "out/brisk", "out/manifest"]
            (loser,) = session.lost()
            assert loser.path == "out/manifest"
            assert {session.get(loser.path), session.get_lost(loser)} == {b"arden", b"brisk"}
