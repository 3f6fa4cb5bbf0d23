"""Every example in the README and the docs runs, in a folder that has the files that it names.

The commands that need many machines or minutes are only checked against their tools' options.
"""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import LocalCluster, find_program, free_ports

ROOT = Path(__file__).resolve().parents[2]
TOP_PAGES = [ROOT / "README.md", ROOT / "CONTRIBUTING.md"]
PAGES = {page.stem: page for page in [*TOP_PAGES, *sorted(ROOT.glob("docs/**/*.md"))]}
USERS_PAGES = ["backup", "cli", "http-api", "loading", "security"]
ENVIRONMENT = {
    **os.environ,
    "PYTHONPATH": f"{ROOT}/python:{ROOT}/tests:{ROOT}/bench",
    "PATH": f"{Path(find_program()).parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
    "no_proxy": "*",
}
CSV = """\
account,ts,txn_id,booked_at,channel,mcc,usd
1,1,1,2026-01-31 14:05,web,5411,9.5
2,2,2,2026-02-01 09:00,shop,5411,1.25
"""
JOBS = """
def spend_by_category(txns, channel):
    return {t.mcc: t.usd for t in txns if t.channel == channel}

def spend(txns):
    return sum(t.usd for t in txns)
"""


def examples(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", PAGES[page].read_text(), re.S | re.M)


def shell(script, folder):
    line = ["bash", "-euo", "pipefail", "-c", script]
    finished = subprocess.run(line, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True)
    assert finished.returncode == 0, f"{script}\n{finished.stdout}{finished.stderr}"
    return finished.stdout


def python(script, folder):
    (folder / "example.py").write_text(script)
    return shell("python3 example.py", folder)


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "jobs.py").write_text(JOBS)
    (tmp_path / "january.csv").write_text(CSV)
    shell("sed 's/^1,/3,/; s/^2,/4,/' january.csv | gzip > february.csv.gz", tmp_path)
    yield tmp_path
    for described in tmp_path.glob("*/cluster.json"):
        LocalCluster(described.parent, 0, {}).destroy()


def test_the_readmes_example(folder):
    printed = python(*examples("README", "python"), folder)
    spend = {0: 0.0, 1: 0.0, 2: 0.0}
    for i in range(1000):
        spend[i % 3] += i / 10
    assert printed.splitlines()[0] == str(spend)
    assert "parallel, native" in printed


def test_the_clients_example(folder):
    assert python(*examples("python-client", "python"), folder).count("{5411: 9.5}") == 2


def test_the_command_lines_example(folder):
    assert "{5411: 9.5}" in shell(*examples("cli", "sh"), folder)


def test_the_http_example(folder):
    shell("chunkwise up --dir D --nodes 1", folder)
    assert '"value":10.0' in shell(*examples("http-api", "sh"), folder)


def test_the_loading_examples(folder):
    shell("chunkwise up --dir D --nodes 1", folder)
    assert "loaded 4 records" in shell(*examples("loading", "sh"), folder)
    opening = "import chunkwise\ndb = chunkwise.connect('D')\ndb.drop_table('txns')\n"
    (example,) = examples("loading", "python")
    assert python(f"{opening}{example}print(txns.run(len))", folder) == "4\n"


def test_the_examples_of_tables_and_of_a_second_table(folder):
    opening = f"""{JOBS}
from collections import Counter
import chunkwise
db, ts = chunkwise.connect("D"), 4
columns = dict(account="int", ts="int", txn_id="int", mcc="int", usd="float", amount_usd="float")
columns |= dict(channel="str", country="str")
txns = db.create_table("txns", columns, ("account", "ts", "txn_id"))
txns.write(dict(zip(columns, (n, 4, 4, n, n, n, "web", "DE"))) for n in range(1000))
accounts = db.create_table("accounts", dict(account="int", home="str"), "account")
accounts.write(dict(account=n, home="DE" if n % 4 else "FR") for n in range(1000))
"""
    checks = """
assert [t.account for t in txns.scan() if t.fraud] == list(range(901, 1000))
assert 0 < len(few) == len(few.run(spend_by_category, channel="web")) < 30
assert txns.run(abroad, accounts=accounts) == {"DE": 250}
"""
    shell("chunkwise up --dir D --nodes 1", folder)
    shown = examples("tables", "python") + examples("analysts", "py")
    python("".join([opening, *shown, checks]), folder)


def test_the_examples_of_keys_shared_code_tags_and_long_jobs(folder):
    create, second_order = examples("keys", "py")
    rules, report = examples("sharing-code", "py")
    (folder / "risk").mkdir()
    (folder / "risk" / "rules.py").write_text(rules)
    opening = """
from datetime import timedelta
import chunkwise
db = chunkwise.connect("D")
def monthly_report(txns, month):
    return len(txns)
def spend_by_category(txns, channel):
    return len(txns)
"""
    fill = """
txns.write(dict(zip(txns.columns, (n % 20, n, n, -n, n))) for n in range(1000))
"""
    checks = """
assert db.table("by_merchant").head(1)[0].txn_id == 999
assert [rule.hits for rule in rules] == [99, 9] and len(ids) == 108
assert "parallel, native" in txns.explain(flagged, rules=rules)
assert report == 1000
"""
    tag, erase = examples("tables", "py")
    shown = [create, fill, second_order, report, *examples("long-jobs", "py"), checks, tag]
    ending = ['db.untag("january")\n', erase, "assert len(txns) == 950\n"]
    shell("chunkwise up --dir D --nodes 1", folder)
    python("".join([opening, *shown, *ending]), folder)


def test_the_backup_example(folder):
    shell("chunkwise up --dir cluster --nodes 1", folder)
    shell("chunkwise load txns january.csv --key account --dir cluster", folder)
    (example,) = examples("backup", "sh")
    assert "restored 2 records into txns" in shell(example.replace("/backups/", ""), folder)


def test_the_security_examples(folder):
    shell("chunkwise up --dir D --nodes 1 --tls && cp D/ca.pem .", folder)
    shell("chunkwise load txns january.csv --key account --dir D", folder)
    assert "10.75" in shell(*examples("security", "sh"), folder)
    shell("chunkwise token add ann --dir D > ann.token", folder)
    (example,) = examples("security", "python")
    example = example.replace("db1:7400", LocalCluster(folder / "D", 1, {}).nodes[0]["address"])
    assert python(f"import chunkwise\n{example}print(db.table('txns').run(len))", folder) == "2\n"


def test_the_deployment_examples(folder):
    """The one with sudo changes the machine; test_monitoring.py starts a node from its file."""
    port = free_ports(1 + os.cpu_count() // 8)[0]  # A machine has a node for every 8 cores.
    script = "".join(example for example in examples("operations", "sh") if "sudo" not in example)
    script = re.sub(r"db\d", "localhost", script).replace("7400", str(port))
    started = "&>log &\nuntil grep -qs serving log; do kill -0 $!; sleep 0.05; done"
    script = script.replace("/var/lib/", "").replace("--found\n", f"--found {started}\n")
    assert "leader" in shell(f"trap 'kill $(jobs -p)' EXIT\n{script}", folder)


def test_the_page_of_settings_has_each_with_its_default():
    listed = re.findall(r"^\| `(\w+)` \| ?(\S*) \|", PAGES["settings"].read_text(), re.M)
    real = re.findall(r"^(\w+)=(.*)", shell("chunkwise settings", ROOT), re.M)
    assert sorted(listed) == sorted(real)


@pytest.mark.parametrize("page", PAGES)
def test_links_and_named_source_files_exist(page):
    text = PAGES[page].read_text()
    for path, heading in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", text):
        target = PAGES[page].parent / path if path else PAGES[page]
        assert target.exists(), path
        if heading:
            titles = re.findall(r"^#+ (.*)", target.read_text().lower(), re.M)
            assert heading in [re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles]
    for name in re.findall(r"`([\w/]+\.(?:h|cpp))`", text):
        assert any(ROOT.glob(name)) or any(ROOT.glob(f"src/**/{name}")), name


@pytest.mark.parametrize("part", ["journal", "journal/bugs"])
def test_the_journals_index_is_whole(part):
    linked = re.findall(r"\]\(([\w-]+\.md)\)", (ROOT / part / "README.md").read_text())
    assert {*linked, "README.md"} == {entry.name for entry in ROOT.glob(f"{part}/*.md")}


def test_the_journals_links_lead_to_pages():
    for entry in ROOT.glob("journal/**/*.md"):
        for path in re.findall(r"\]\(([\w./-]+\.md)[#)]", entry.read_text()):
            assert (entry.parent / path).exists(), (entry, path)


def commands_in(page):
    text = "".join(examples(page, "sh")).replace("\\\n", " ")
    return [words for line in text.splitlines() if (words := shlex.split(line, comments=True))]


def help_for(words):
    """None unless the words start one of this repository's tools."""
    words = [word for word in words if not re.match(r"[A-Z_]+=", word)]
    if words[:1] == ["./dev"]:
        return ["./dev", "help"]
    if words[:1] == ["chunkwise"]:
        return [*words[:2], "--help"]
    if words[1:2] == ["-m"] and words[2] != "pytest":
        return ["python3", *words[1:4], "--help"]
    script = next((word for word in words[:2] if word.endswith(".py")), None)
    if script and any(word.startswith("--") for word in words):
        return ["python3", script, "--help"]
    return None


@pytest.mark.parametrize("page", [p for p in PAGES if examples(p, "sh") and p not in USERS_PAGES])
def test_other_commands_name_tools_and_options_that_exist(page):
    for words in commands_in(page):
        for path in (word for word in words if re.match(r"(bench|tests|tools)/[\w/.]+$", word)):
            assert (ROOT / path).exists(), words
        if line := help_for(words):
            usage = shell(shlex.join(line), ROOT)
            named = [word.split("=")[0] for word in words if word.startswith("--")]
            for option in words[1:2] if line[0] == "./dev" else named:
                assert option in usage, words


def issues_in(page):
    return set(re.findall(r"^- \*\*([\w-]+)\.\*\*", PAGES[page].read_text(), re.MULTILINE))


def test_each_known_issue_has_its_entry_and_its_test():
    tests = "".join(path.read_text() for path in ROOT.glob("tests/**/*.py"))
    marked = re.findall(r'known_issue\("([\w-]+)"', tests)
    assert issues_in("known-issues") == set(marked)
    assert issues_in("README") <= set(marked)
