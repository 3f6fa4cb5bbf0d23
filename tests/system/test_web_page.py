"""The operators' page in a real Chromium. With $CHUNKWISE_SCREENSHOTS, pictures go there."""

import os
import shutil
from pathlib import Path

import pytest
from local_cluster import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

import chunkwise

MARKUP = "<img src=x onerror=document.title=1><script>document.title=1</script>"
JOBS = f"""
def outliers(rows, label):
    # {MARKUP}
    total = 0
    for r in rows:
        total += r.usd
    mean = total / len(rows)
    found = 0
    for r in rows:
        if r.usd > 1.5 * mean:
            found += 1
    return found

def forever(rows):
    while True:
        pass
"""
OFFLINE = "background-networking component-update sync quic gpu default-apps domain-reliability"


class Page:
    def __init__(self, browser):
        self.browser = browser

    def open(self, address, token):
        self.browser.get(f"http://{address}/")
        self.browser.find_element(By.ID, "token").send_keys(token + "\n")

    def script(self, text, *arguments):
        return self.browser.execute_script(text, *arguments)

    # The page redraws itself, so these look and act in one step.
    def texts(self, selector):
        text = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return self.script(text, selector)

    def wait_for(self, selector):
        return wait_until(lambda: self.texts(selector), 30, selector)

    def click(self, selector):
        self.wait_for(selector)
        self.script("document.querySelector(arguments[0]).click()", selector)

    def photograph(self, name):
        if folder := os.environ.get("CHUNKWISE_SCREENSHOTS"):
            self.browser.set_window_size(
                1280, self.script("return document.body.scrollHeight") + 180
            )
            self.browser.save_screenshot(str(Path(folder, f"{name}.png")))


@pytest.fixture
def page(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = [
        "--headless",
        "--no-first-run",
        f"--user-data-dir={tmp_path}",
        "--window-size=1280,900",
    ]
    flags += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    flags += [f"--disable-{feature}" for feature in OFFLINE.split()]
    for flag in flags + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with webdriver.Chrome(
        service=Service(shutil.which("chromedriver")), options=options
    ) as browser:
        yield Page(browser)
        assert [e for e in browser.get_log("browser") if e["source"] != "network"] == []


def test_health_jobs_and_one_job(start_cluster, page):
    cluster = start_cluster(4, least_piece_time="10us", workers=3, replace_after="5min")
    db = cluster.connect()
    payments = db.create_table("payments", {"id": "int", "usd": "int"}, "id")
    rows = [{"id": i, "usd": i % 977} for i in range(300_000)]
    payments.presplit([{"id": row["id"]} for row in rows[::100]], 200 << 20)
    payments.load(rows)
    payments.write(rows[1000:120_000:50])
    done = payments.submit(chunkwise.Source(JOBS, "outliers", MARKUP), {"label": MARKUP})
    pieces = sum(each["pieces"] for each in done.receipt["passes"])
    endless = payments.submit(chunkwise.Source(JOBS, "forever"))
    assert endless.id

    address = cluster.nodes[1]["address"]
    page.open(address, "wrong")
    wait_until(lambda: "token is wrong" in page.texts("#trouble")[0])
    page.open(address, cluster.token)
    assert len(page.wait_for(".cell i.up")) == 4
    assert page.texts("a[href^='#/job']") == [endless.id, done.id]

    page.click(f"a[href='#/job/{done.id}']")
    notes = page.wait_for(".note.parallel")
    assert "300,000 records" in notes[0] and len(notes) >= 2
    assert len(page.texts(".timeline .piece")) >= pieces > 2
    assert page.texts(".cover .range") and page.texts(".cover .segment")
    covered = [int(t.split()[2].replace(",", "")) for t in page.texts(".cover .piece")]
    assert sum(covered) >= 300_000
    assert page.texts("main")[0].count(MARKUP) == 3
    assert page.texts("main img, main script") == [] and page.browser.title == "Chunkwise"
    page.photograph("job")

    page.browser.back()
    page.click(f"a[href='#/job/{endless.id}']")
    page.click("h1 button")
    with pytest.raises(chunkwise.Cancelled):
        endless.result(timeout=30)
    page.wait_for("h1 .cancelled")

    page.click(".brand")
    cluster.kill(3)
    assert cluster.nodes[3]["address"] in page.wait_for("tr:has(.badge.down)")[0]
    assert len(page.texts(".cell i.down")) == 1
    page.photograph("overview")

    page.click("#sign-out")
    page.open(address, db.users.add("ann"))
    wait_until(lambda: page.texts("#user") == ["ann"])
    assert "payments" not in page.texts("main")[0] and page.texts("a[href^='#/job']") == []


def test_cells_are_listed_one_at_a_time(start_cluster, page):
    cluster = start_cluster(12, cell_size=4)
    cells = {node["cell"] for node in cluster.status()["nodes"]}
    page.open(cluster.nodes[0]["address"], cluster.token)
    wait_until(lambda: len(page.texts(".cell i.up")) == 12)
    assert len(page.texts(".cell")) == len(cells) > 1 and page.texts("td") == []
    page.click(".cell:last-child")
    assert len(page.wait_for("td .badge.up")) == len(page.texts(".cell.chosen i")) < 12
