"""fsspec takes no error for a missing file."""

import pickle

import fsspec
import numpy as np
import plait
import pytest
import zarr
from fsspec_files import OLD, fs  # noqa: F401

# ruff: noqa: F811


LOOKS = {
    **{it: lambda fs, top, it=it: getattr(fs, it)(top) for it in ("ls", "find", "du", "tree", "info")},
    "walk": lambda fs, top: list(fs.walk(top)),
    "glob": lambda fs, top: fs.glob(f"{top}/*"),
    "mapper": lambda fs, top: list(fs.get_mapper(top)),
}
TESTS = {
    **{it: lambda fs, top, it=it: getattr(fs, it)(top) for it in ("exists", "lexists", "isdir", "isfile")},
    "cat": lambda fs, top: fs.cat([f"{top}/f"], on_error="omit"),
    "cat_ranges": lambda fs, top: fs.cat_ranges([f"{top}/f"], -1, None),
    "key": lambda fs, top: fs.get_mapper(top).get("f"),
    "delete key": lambda fs, top: fs.get_mapper(top).__delitem__("f"),
    "clear": lambda fs, top: fs.get_mapper(top).clear(),
}


def assert_all_fail(fs, top, error):
    for look in (LOOKS | TESTS).values():
        with pytest.raises(error) as caught:
            look(fs, top)
        assert not isinstance(caught.value, FileNotFoundError)


def test_an_error_is_never_an_absence(cluster, fs, container):
    fs.pipe(f"{container}/d/f", OLD)
    for token in "", fs.session(container).token()[:-3]:
        assert_all_fail(fsspec.filesystem("plait", after=token), f"{container}/d", plait.InvalidError)
    for odd in f"{container}//d", f"{container}/./d", f"/{container}/d":
        assert_all_fail(fs, odd, plait.InvalidError)
    assert_all_fail(fs, f"{container}@missing/d", plait.NoSnapshotError)
    cluster.plait("credential", cluster.dir, "arden", container, "--read", "other")
    stranger = fsspec.filesystem("plait", config=cluster.dir / f"arden.{container}.toml")
    assert_all_fail(stranger, f"{container}/d", plait.DeniedError)


def test_an_outage_in_the_middle_of_a_walk_is_an_error(new_cluster):
    cluster = new_cluster("--sites=arden")
    patient = fsspec.filesystem("plait", config=cluster.config("arden"))
    patient.pipe("c/d/sub/f", b"")
    fs = fsspec.filesystem("plait", config=cluster.config("arden"), timeout=2)
    walk = fs.walk("c/d")
    assert next(walk) == ("c/d", ["sub"], [])
    cluster.dev("down")
    with pytest.raises(plait.UnavailableError):
        next(walk)


def test_a_mistyped_container_does_not_list_as_empty(fs, container):
    for look in LOOKS.values():
        with pytest.raises(FileNotFoundError, match="nothing has been written"):
            look(fs, container)
    with pytest.raises(FileNotFoundError, match="nothing has been written"):
        fs.glob(f"{container}/run7/*")
    assert not fs.exists(container)
    fs.mkdir(container)
    assert fs.ls(container) == []


def test_zarr_reads_no_zeros_for_what_it_cannot_reach(fs, container):
    zarr.create_array(f"plait://{container}/z", data=np.arange(1, 5), chunks=(2,))
    session = fs.session(container)
    session.create_snapshot("v0")
    session.publish()
    task = pickle.dumps(zarr.open_array(f"plait://{container}@v0/z", mode="r"))
    session.delete_snapshot("v0")
    session.publish()
    with pytest.raises(plait.NoSnapshotError):
        pickle.loads(task)[:]
    session.symlink("/scratch/chunk", "z/c/0")
    with pytest.raises(plait.LinkError):
        zarr.open_array(f"plait://{container}/z", mode="r")[:]
