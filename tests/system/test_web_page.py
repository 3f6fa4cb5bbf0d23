"""The operators' page in a real Chromium. With $CHUNKWISE_SCREENSHOTS, pictures go there."""

import base64
import contextlib
import hashlib
import json
import os
import re
import shutil
import ssl
import subprocess
import urllib.request
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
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

def often(rows):
    total = 0
    for turn in range(131):
        least = total % 7
        for r in rows:  # often
            total += r.usd > least
    while total < 10 ** 9:
        total += 1000 + len(str(total))
    return total

def raises(rows, label):
    for r in rows:
        if r.usd == 5:
            raise ValueError(label)  # raises

def cheap_then_costly(rows):
    total = sum(r.usd for r in rows)
    found = 0
    for r in rows:  # stuck
        n = total + r.usd
        while n >= 0:
            n = (n * 31 + 7) % 1000003
        found += n
    return found
"""
OFFLINE = "background-networking component-update sync quic gpu default-apps domain-reliability"


class Page:
    def __init__(self, browser):
        self.browser = browser

    def open(self, address, token, scheme="http"):
        self.browser.get(f"{scheme}://{address}/")
        self.browser.find_element(By.ID, "token").send_keys(token + "\n")

    def script(self, text, *arguments):
        return self.browser.execute_script(text, *arguments)

    # The page redraws itself, so these look and act in one step.
    def texts(self, selector):
        text = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return self.script(text, selector)

    def wait_for(self, selector):
        return wait_until(lambda: self.texts(selector), 30, selector)

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in "".join(self.texts(selector)), 60, f"{text} in {selector}")

    def rows(self, section):
        """Those of its table, as dicts."""
        text = """return [...document.querySelectorAll(`[data-key="${arguments[0]}"] tr`)]
                  .map(row => [...row.cells].map(cell => cell.textContent.trim()))"""
        rows = self.script(text, section)
        return [dict(zip(rows[0], row)) for row in rows[1:]]

    def note_under(self, comment):
        text = """return [...document.querySelectorAll(".line:has(+ .note)")]
                  .find(line => line.textContent.endsWith(arguments[0]))?.nextSibling.textContent"""
        return wait_until(lambda: self.script(text, f"# {comment}"), 30, f"a note at {comment}")

    def show(self, job_id):
        self.script("location.hash = arguments[0]", f"#/job/{job_id}")

    def click(self, selector):
        self.wait_for(selector)
        self.script("document.querySelector(arguments[0]).click()", selector)

    def photograph(self, name):
        if folder := os.environ.get("CHUNKWISE_SCREENSHOTS"):
            self.browser.set_window_size(
                1280, self.script("return document.body.scrollHeight") + 180
            )
            self.browser.save_screenshot(str(Path(folder, f"{name}.png")))


@contextlib.contextmanager
def browse(folder, *more_flags):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = [
        "--headless",
        "--no-first-run",
        f"--user-data-dir={folder}",
        "--window-size=1280,900",
        *more_flags,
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


@pytest.fixture
def page(tmp_path):
    with browse(tmp_path) as opened:
        yield opened


def make_payments(db):
    payments = db.create_table("payments", {"id": "int", "usd": "int"}, "id")
    payments.write([{"id": i, "usd": i % 977} for i in range(5000)])
    return payments


def submit(table, function, *parameters, **options):
    job = table.submit(chunkwise.Source(JOBS, function, "jobs.py"), *parameters, **options)
    assert job.id
    return job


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


def test_over_40_nodes_are_drawn_by_cell(start_cluster, page):
    cluster = start_cluster(44, cell_size=11, workers=1)
    cells = {node["cell"] for node in cluster.status()["nodes"]}
    page.open(cluster.nodes[0]["address"], cluster.token)
    wait_until(lambda: len(page.texts(".cell i.up")) == 44)
    assert len(page.texts(".cell")) == len(cells) > 1

    # Which holders run a job depends on their load, so the pieces are made up for these nodes.
    draw = """const [nodes, done] = arguments;
        const pieces = [{began: -9, ended: -8, records: 1}];
        const shares = nodes.map(({id, cell}) => ({node: id, cell, round: 1, pieces}));
        import("/web/charts.js").then(({timeline}) => done(
            [...timeline(shares, {timeout: 10, seconds: 3}).querySelectorAll("[text-anchor=end]")]
            .map(label => label.textContent)));"""
    nodes = cluster.status()["nodes"]
    assert page.browser.execute_async_script(draw, nodes) == [f"cell {c}" for c in sorted(cells)]
    assert len(page.browser.execute_async_script(draw, nodes[:40])) == 40

    cluster.kill(0)
    assert 1 < len(page.wait_for("#notice a")) <= 8
    page.photograph("many-nodes")


def public_key_digest(address):
    host, port = address.split(":")
    certificate = ssl.get_server_certificate((host, int(port)))
    key = subprocess.check_output(
        ["openssl", "x509", "-pubkey", "-noout"], input=certificate, text=True
    )
    digest = hashlib.sha256(base64.b64decode("".join(key.splitlines()[1:-1])))
    return base64.b64encode(digest.digest()).decode()


def test_with_tls(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", 3, {})
    try:
        cluster.command("up", "--tls")
        addresses = [node["address"] for node in cluster.nodes]
        keys = ",".join(map(public_key_digest, addresses))
        with browse(tmp_path / "browser", f"--ignore-certificate-errors-spki-list={keys}") as page:
            page.open(addresses[0], cluster.token, "https")
            wait_until(lambda: len(page.texts(".cell i.up")) == 3)
            cluster.kill(0)
            other = page.wait_for("#notice a")[0]
            page.click("#notice a")
            wait_until(lambda: page.browser.current_url == f"https://{other}/")
            page.open(other, cluster.token, "https")
            page.wait_for(".cell i.down")
    finally:
        cluster.destroy()


def test_a_job_shows_where_its_time_went_and_how_it_ended(start_cluster, page):
    cluster = start_cluster(1)
    payments = make_payments(cluster.connect())
    page.open(cluster.nodes[0]["address"], cluster.token)

    often = submit(payments, "often")
    assert len(often.receipt["passes"]) == 131
    page.show(often.id)
    assert "131 passes, 655,000 records" in page.note_under("often")
    assert len(page.rows("Passes")) == 131
    times = {row["where"]: row for row in page.rows("Time")}
    assert times[f"line {often.receipt['passes'][0]['line']}"]["passes"] == "131"
    assert times["the driver, outside these loops"]["time"] != "0 ms"
    assert 98 <= sum(int(row["share"].rstrip("%")) for row in times.values()) <= 102
    assert re.search(r"The driver used (?!0 ms)", page.texts("main")[0])
    page.photograph("often")

    label = f'{MARKUP}\n  File "jobs.py", line 2, in outliers\n' + "é" * 100_000
    raised = submit(payments, "raises", {"label": label})
    with pytest.raises(ValueError):
        raised.result()
    page.show(raised.id)
    assert page.note_under("raises").startswith(f"ValueError: {MARKUP}")
    assert MARKUP in page.texts("pre")[0] and len(page.texts("pre")[0]) < 20_000
    assert page.texts("main img, main script") == [] and page.browser.title == "Chunkwise"
    page.photograph("raised")

    stopped = submit(payments, "cheap_then_costly")
    page.show(stopped.id)
    wait_until(lambda: len(page.rows("Rounds")) == 2)
    page.click("h1 button")
    page.wait_for("h1 .cancelled")
    costly, cheap = page.rows("Rounds")
    assert (costly["round"], costly["cost"]) == ("2", "unknown")
    assert cheap["their records"] == "5,000" and cheap["cost"].endswith("ns a record")
    page.photograph("stopped")

    late = submit(payments, "cheap_then_costly", timeout=3)
    with pytest.raises(chunkwise.Error, match="timeout of 3 s"):
        late.result()
    page.show(late.id)
    assert re.match(r"its last loop: [\d.]+ m?s", page.note_under("stuck"))


def holds(rows):
    held = bytearray(b"x") * (386 << 20)
    while held[0]:
        held[1] ^= 1


def test_users_shares_writes_and_memory(start_cluster, page):
    cluster = start_cluster(1)
    db, address = cluster.connect(), cluster.nodes[0]["address"]
    payments = make_payments(db)
    tokens = {name: db.users.add(name) for name in ("heavy", "light")}
    for name in tokens:
        db.users.grant(name, "write", "payments")
    with contextlib.ExitStack() as stack:
        heavy, light = (
            stack.enter_context(chunkwise.connect(address, token=token)).table("payments")
            for token in tokens.values()
        )
        receipt = submit(heavy, "often").receipt
        heavy.write([{"id": -i, "usd": 1} for i in range(1234)])
        for _ in range(51):
            light.run(chunkwise.Source("def tiny(rows): return 1", "tiny"))
    page.open(address, cluster.token)
    users = {row["user"]: row for row in wait_until(lambda: page.rows("Users"))}
    assert [users["heavy"][name] for name in ("ended", "records read", "written")] == [
        "1",
        "655,000",
        "1,234",
    ]
    assert (users["light"]["ended"], users["light"]["written"]) == ("51", "0")
    number, unit = users["heavy"]["processor time"].split()
    spent = receipt["costs"]["nanoseconds"] + receipt["serial"]["driver_nanoseconds"]
    assert float(number) * {"ms": 1e6, "s": 1e9}[unit] == pytest.approx(spent, rel=0.01)
    assert {row["user"] for row in page.rows("Running and recent jobs")} == {"light"}
    page.click("a[href='#/user/heavy']")
    wait_until(lambda: [row["user"] for row in page.rows("Running and recent jobs")] == ["heavy"])

    def rate_while_writing():
        payments.write([{"id": 1, "usd": 1}])
        return page.texts("[data-key=Writes] b")[0]

    wait_until(lambda: page.texts("[data-key=Writes] b")[0] == "0")
    wait_until(lambda: rate_while_writing() != "0")

    def mebibytes():
        number, unit = page.rows("Health")[0]["memory, with jobs"].split() or (0, "")
        return float(number) * {"MiB": 1, "GiB": 1024}.get(unit, 0)

    before = mebibytes()
    job = payments.submit(holds)
    wait_until(lambda: mebibytes() > max(386, before + 200))
    page.photograph("users")
    job.cancel()

    page.click("#sign-out")
    page.open(address, tokens["light"])
    assert [row["user"] for row in wait_until(lambda: page.rows("Users"))] == ["light"]


def test_old_figures_are_marked(start_cluster, page):
    cluster = start_cluster(3, replace_after="5min")
    own, *others = (node["address"] for node in cluster.nodes)
    page.open(own, cluster.token)
    wait_until(lambda: len(page.texts(".cell i.up")) == 3)

    cluster.pause(0)
    page.wait_for_text("#notice", "These figures are old")
    assert page.texts(".old .serving") == ["unknown"]
    assert sorted(page.texts("#notice a")) == sorted(others)
    page.photograph("paused")
    cluster.resume(0)
    wait_until(lambda: page.texts("#trouble, #notice, .old, .serving") == ["", "", "serving"])

    cluster.kill(1, 2)
    page.wait_for_text(".serving", "not serving")
    cluster.kill(0)
    page.wait_for_text("#trouble", f"{own} does not answer")
    assert page.texts(".old .serving") == ["unknown"]


def test_a_dead_nodes_job_replaces_the_last_with_an_error(start_cluster, page):
    cluster = start_cluster(3, replace_after="5min")
    make_payments(cluster.connect())
    ids = []
    for node in cluster.nodes[:2]:
        # A job that is not kept has no backup node.
        request = urllib.request.Request(
            f"http://{node['address']}/v1/tables/payments/jobs",
            json.dumps(
                {
                    "sources": [
                        {"module": "m", "filename": "m.py", "text": "def f(rows): return 1"}
                    ],
                    "function": "f",
                }
            ).encode(),
            {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request) as response:
            assert json.load(response)["value"] == 1
            ids.append(response.headers["Chunkwise-Job"])
    page.open(cluster.nodes[0]["address"], cluster.token)
    page.show(ids[0])
    page.wait_for("h1 .done")
    cluster.kill(1)
    page.show(ids[1])
    page.wait_for_text("#trouble", f"which has job {ids[1]}, does not answer")
    assert page.texts("main") == [""]


def test_refreshes_keep_the_selection_focus_and_scroll(start_cluster, page):
    cluster = start_cluster(1)
    payments = make_payments(cluster.connect())
    first = submit(payments, "forever")
    page.browser.set_window_size(500, 500)
    page.open(cluster.nodes[0]["address"], cluster.token)
    link = f"a[href='#/job/{first.id}']"
    page.wait_for(link)
    state = """return [String(getSelection()), document.activeElement.textContent, scrollY > 0,
                       document.querySelector(arguments[0]).closest(".scroll").scrollLeft]"""
    page.script(
        """const link = document.querySelector(arguments[0]);
           link.focus();
           getSelection().selectAllChildren(link);
           link.closest(".scroll").scrollLeft = 40;""",
        link,
    )
    assert page.script(state, link) == [first.id, first.id, True, 40]
    second = submit(payments, "outliers", {"label": ""})
    second.result()
    wait_until(lambda: page.texts("a[href^='#/job']") == [first.id, second.id])
    first.cancel()
    wait_until(lambda: page.texts("a[href^='#/job']") == [second.id, first.id])
    assert page.script(state, link) == [first.id, first.id, True, 40]


def test_odd_characters_in_a_token_are_explained(shared_cluster, page):
    address, token = shared_cluster.nodes[0]["address"], shared_cluster.token
    for pasted, complaint in [
        (f"\u201c{token}\u201d", "Character 1 of what you pasted is U+201C"),
        (f"{token[:4]}\u200b{token[4:]}", "Character 5 of what you pasted is U+200B"),
        (f"Bearer {token}", "Character 7 of what you pasted is U+0020"),
    ]:
        page.open(address, pasted)
        page.wait_for_text("#trouble", complaint)
        assert page.browser.find_element(By.ID, "token").is_displayed()
    page.open(address, f" {token}\u00a0")
    page.wait_for(".cell")
