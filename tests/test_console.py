"""`plait console`, in a real browser."""

import contextlib
import os
import shutil
import subprocess
import urllib.error
import urllib.request

import pytest
from harness import BINARY, eventually, noise, run
from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.by import By

FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)


@pytest.fixture
def browser(monkeypatch):
    if not (shutil.which("chromium") and shutil.which("chromedriver")):
        pytest.skip("needs chromium and chromedriver")
    monkeypatch.setenv("no_proxy", "*")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in FLAGS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
        options.add_argument(flag)
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as driver:
        yield driver


@contextlib.contextmanager
def console(config):
    with subprocess.Popen(
        [BINARY, "--config", config, "console"], stdout=subprocess.PIPE, text=True
    ) as server:
        try:
            yield server.stdout.readline().strip()
        finally:
            server.terminate()


def fetch(url, **options):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(urllib.request.Request(url, **options))
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


def texts(browser, selector):
    """Empty while the overview is loading itself anew."""
    script = "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)"
    try:
        return browser.execute_script(script, selector)
    except WebDriverException:
        return []


def click(browser, text):
    link = browser.find_element(By.LINK_TEXT, text)
    address = link.get_attribute("href")
    link.click()
    eventually(lambda: browser.current_url == address and texts(browser, "main"), "the next page")


def test_the_overview_follows_writes_faults_and_conflicts(new_cluster, browser):
    cluster = new_cluster("--sites", "arden,brisk", "--rtt", "20")
    arden, brisk = cluster.connect("arden"), cluster.connect("brisk")

    def shows(selector, *parts):
        return any(all(part in text for part in parts) for text in texts(browser, selector))

    with console(cluster.config("arden")) as url:
        browser.get(url)
        eventually(lambda: shows("#attention", "Nothing."))

        def rate_shows():
            brisk.put("load", noise(20_000))
            return shows("#sites tr:last-child td:last-child", "iB/s")

        eventually(rate_shows)
        cluster.dev("partition", "brisk")
        arden.put("jobs.db", b"from arden")
        brisk.put("jobs.db", b"from brisk")
        eventually(lambda: shows("#sites tr", "brisk", "SILENT"))
        cluster.dev("heal")
        cluster.dev("stop", "arden-2")
        eventually(lambda: shows("#attention tr", "down: arden-2", "plait admin remove"))
        eventually(lambda: shows("#nodes tr", "arden-2", "DOWN") and shows("#attention tr", "in test: 1"))

        browser.get(f"{url}conflicts/test")
        sides = [link.get_attribute("href") for link in browser.find_elements(By.LINK_TEXT, "jobs.db")]
        versions = set()
        for side in sides:
            browser.get(side)
            versions.add(fetch(browser.find_element(By.LINK_TEXT, "Download").get_attribute("href"))[2])
        assert versions == {b"from arden", b"from brisk"}

        cluster.end_sessions()
        cluster.dev("down")
        browser.get(url)
        eventually(lambda: shows("main", "arden has not answered"))


def test_names_stay_text_and_long_folders_have_pages(cluster, arden, container, browser):
    name = "<img src=x onerror=alert(1)> \"é' &amp; %41?#.html"
    arden.put(f"run/{name}", b"<script>alert(1)</script>", meta={"<b>": "<i>"})
    arden.put(b"run/\xff\n", b"odd")
    arden.put_many((f"many/{n:03}", b"") for n in range(620))
    arden.delete("many/619")
    arden.publish()
    with console(cluster.config("arden")) as url:
        browser.get(f"{url}files")
        for text in (container, "many/"):
            click(browser, text)
        listed = texts(browser, "td a")
        click(browser, "Next page")
        assert listed + texts(browser, "td a") == [f"{n:03}" for n in range(619)]
        click(browser, "History, with deleted files")
        assert texts(browser, "tbody tr:first-child td")[2:] == ["arden", "delete", "0", "many/619"]

        for shown, data in {r"\xff\n": b"odd", name: b"<script>alert(1)</script>"}.items():
            for text in (f"{container}/", "run/", shown):
                click(browser, text)
            _, headers, body = fetch(browser.find_element(By.LINK_TEXT, "Download").get_attribute("href"))
            assert (body, headers["Content-Disposition"]) == (data, "attachment")
        assert "<i>" in texts(browser, "dd")
        assert not browser.find_elements(By.CSS_SELECTOR, "img, script, b, i")


def test_it_takes_its_token_and_has_its_users_rights(cluster, arden, container, tmp_path):
    run("credential", cluster.dir, "arden", container, "--output", tmp_path / "kim", "--read", container)
    for name in (container, f"{container}-other"):
        cluster.run("arden", "put", "-", f"{name}/file", input=b"secret")
    with console(tmp_path / "kim") as url:
        own, (server, token, _) = f"{url}download/{container}/file", url.rsplit("/", 2)
        assert fetch(own)[::2] == (200, b"secret")
        assert b"-other" not in fetch(f"{url}files")[2]
        for refused in (
            fetch(f"{server}/"),
            fetch(own.replace(token, "0" * len(token))),
            fetch(own, headers={"Host": "lab.example"}),
            *(fetch(f"{url}{view}/{container}-other/file") for view in ("files", "download", "history")),
        ):
            assert refused[0] == 403 and b"secret" not in refused[2]
        assert fetch(own, method="DELETE")[0] == 405
        assert fetch(f"{url}files/{container}/none")[0] == 404


def test_every_file_of_a_deleted_folder_can_be_downloaded(new_cluster, browser):
    cluster = new_cluster("--sites", "arden", "--history", "1h")
    arden, names = cluster.connect("arden"), [f"many/{n:03}" for n in range(600)]
    arden.put_many((name, name.encode()) for name in names)
    arden.delete("many", recursive=True)
    arden.publish()
    deleted = "return [...document.querySelectorAll('td a')]"
    deleted += ".filter(it => it.closest('tr').cells[3].textContent == 'delete')"
    with console(cluster.config("arden")) as url:
        browser.get(f"{url}files/test/many")
        pages = {}
        for text in ("Its history", "Earlier changes"):
            click(browser, text)
            pages |= dict(browser.execute_script(f"{deleted}.map(it => [it.textContent, it.href])"))
        assert sorted(pages) == names
        for name in (names[0], names[-1]):
            browser.get(pages[name])
            address = browser.find_element(By.LINK_TEXT, "Download").get_attribute("href")
            assert fetch(address)[2] == name.encode()


def test_the_overview_counts_conflicts_after_a_restart(new_cluster, browser):
    cluster = new_cluster("--sites", "arden,brisk", "--retention", "10min", "--history", "1h")
    sessions = [cluster.connect(site) for site in ("arden", "brisk")]
    sessions[0].put_many((f"earlier/{n}", b"") for n in range(100_000))  # More than one count looks at.
    cluster.dev("partition", "brisk")
    for session in sessions:
        session.put_many((f"jobs/{n}", session.site.encode()) for n in range(6))
    cluster.dev("heal")
    eventually(lambda: cluster.status("arden")["conflicts"] == 6)
    cluster.end_sessions()
    cluster.dev("down")
    cluster.dev("up")
    with console(cluster.config("arden")) as url:
        browser.get(url)

        def is_counted():
            said = "".join(texts(browser, "#attention"))
            assert "Nothing." not in said
            return "in test: 6" in said

        eventually(is_counted)


def test_the_overview_has_placed_containers(new_cluster, browser):
    cluster = new_cluster("--sites", "arden,brisk,corvel", "--rtt", "20")
    cluster.admin("place", "genomes", "--sites=arden,brisk")
    session = cluster.connect("arden", "genomes")
    with console(cluster.config("arden")) as url:
        browser.get(url)

        def rate_shows():
            session.put("load", noise(2 << 20))
            return "MiB/s" in "".join(texts(browser, "#sites tbody tr:first-child"))

        eventually(rate_shows)
        cluster.dev("partition", "arden", "brisk")
        eventually(lambda: "for genomes, flushes fail" in "".join(texts(browser, "#attention")))
