"""Signing on through an issuer, groups, and the ends of tokens."""

import contextlib
import datetime as dt
import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

import jwt
import pytest
from detached import ask
from faulty_link import FaultyLink
from local_cluster import LocalCluster, wait_until
from scripted_issuer import Issuer, new_key
from test_founding import Deployment

import chunkwise
from chunkwise.transport import Transport

PUBLISHED_SECRET = b"a secret that the issuer publishes"


@pytest.fixture(scope="module")
def issuer():
    with Issuer() as issuer:
        secret = jwt.utils.base64url_encode(PUBLISHED_SECRET).decode()
        issuer.also_published.append({"kty": "oct", "k": secret})
        yield issuer
        issuer.shutdown()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, issuer):
    settings = dict(issuer.settings, sign_on_domains="example.org, example.com")
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, settings).running() as cluster:
        with cluster.connect() as db:
            db.create_table("t", {"n": "int"}, "n").write([{"n": n} for n in range(4)])
        yield cluster


@pytest.fixture
def users(cluster):
    with cluster.connect() as db:
        yield db.users


def total(rows):
    return sum(r.n for r in rows)


def listed(cluster, token):
    with chunkwise.connect(cluster.folder, token=token) as db:
        return db.users.list()[0]


def works(cluster, token):
    try:
        return bool(listed(cluster, token))
    except chunkwise.Denied:
        return False


def read(cluster, token):
    with chunkwise.connect(cluster.folder, token=token) as db:
        return db.table("t").run(total)


@pytest.mark.parametrize("algorithm", ["RS256", "ES256"])
def test_the_issuers_groups_give_and_take_rights(cluster, users, issuer, algorithm):
    name, group, now = f"o'{algorithm}@example.com", f"/Fraud team/{algorithm}", int(time.time())
    oldest, member, leaver = (
        issuer.token(name, algorithm, iat=now - age, groups=groups)
        for age, groups in [(30, [group]), (20, ["other", group]), (10, "other")]
    )
    with ThreadPoolExecutor(6) as pool:
        assert {user.name for user in pool.map(listed, [cluster] * 6, [member] * 6)} == {name}
    with pytest.raises(chunkwise.Denied, match="lacks the read right"):
        read(cluster, member)
    users.grant(f"group:{group}", "read", "t")
    assert read(cluster, member) == 6
    for token in leaver, oldest:
        assert listed(cluster, token).sign_on_groups == ["other"]
    with cluster.connect() as db:
        wait_until(lambda: any(event.action == "sign on" for event in db.audit(user=name)))


def test_a_token_that_is_not_good_is_refused_with_the_reason(cluster, users, issuer):
    name, now = "mallory@example.com", int(time.time())
    head, _, signature = issuer.token("someone@example.com").split(".")
    for token, reason in [
        (issuer.token(name, key=new_key("RS256")), "not signed by a key"),
        (f"{head}.{issuer.token(name).split('.')[1]}.{signature}", "not signed by a key"),
        (issuer.token(name, "HS256", key=PUBLISHED_SECRET), "not signed by a key"),
        (issuer.token(name, "none"), "not signed by a key"),
        ("a.b.c", "not signed by a key"),
        (issuer.token(name, iss="https://example.com"), "is not from"),
        (issuer.token(name, aud=["another"]), "is for"),
        (issuer.token(name, aud=None), "is for"),
        (issuer.token(name, exp=now - 1), "has expired"),
        (issuer.token(name, exp=None), "'exp'"),
        (issuer.token(name, nbf=now + 3600), "not valid yet"),
        (issuer.token(name, email_verified=False), "not verified"),
        (issuer.token(None), "no claim 'email'"),
        (issuer.token("admin"), "own token"),
        (issuer.token("group:x"), "a user's name is"),
        (issuer.token(name, email_verified=None), "not verified"),
        (issuer.token(name, email_verified="False"), "not verified"),
        (issuer.token(name, email_verified=0), "not verified"),
        (issuer.token(name, sub=""), "`sub`"),
        (issuer.token(name, headers={"crit": ["x"], "x": 1}), "crit"),
        (issuer.token(name, headers={"typ": "logout+jwt"}), "has the type"),
        (issuer.token(name, typ="Refresh"), "has the type"),
        (issuer.token(name, events={}), "an event"),
        (issuer.token(name, cnf={"jkt": "x"}), "bound to a key"),
        (issuer.token(name, aud=["chunkwise", "wiki"], azp="wiki"), "issued to"),
    ]:
        with pytest.raises(chunkwise.Denied, match=reason):
            listed(cluster, token)
    assert name not in [user.name for user in users.list()]


def test_the_tokens_that_issuers_really_send_are_taken(cluster, issuer):
    for claims in [
        dict(headers={"typ": "at+JWT"}),
        dict(typ="Bearer", aud=["chunkwise", "account"], azp="cli"),
        dict(scope="openid", aud=["chunkwise", "userinfo"], azp="cli"),
        dict(typ="ID", aud=["chunkwise", "wiki"], azp="chunkwise"),
        dict(azp="1234", email_verified="true"),
    ]:
        assert works(cluster, issuer.token("usual@example.com", **claims)), claims


def test_only_the_bound_account_is_the_user(cluster, users, issuer):
    name = "boss@elsewhere.com"
    users.add(name, admin=True)
    assert not works(cluster, issuer.token(name, sub="2", email_verified=None))
    first = issuer.token(name, sub="1", iat=int(time.time()) - 5)
    assert listed_as(cluster, first) == name
    for other in dict(sub="2"), dict(sub="2", email=name.upper()), dict(sub=None):
        with pytest.raises(chunkwise.Denied, match="another account"):
            listed(cluster, issuer.token(name, **other))
    assert listed_as(cluster, issuer.token("married@example.com", sub="1")) == name

    users.add("taken")
    with pytest.raises(chunkwise.InvalidInput, match="signs on as"):
        users.bind("taken", "1")
    cluster.command("user", "bind", name, "auth|3")
    assert "auth|3" in cluster.command("user", "list").stdout
    assert not works(cluster, first)
    later = int(time.time()) + 1
    assert listed_as(cluster, issuer.token(None, sub="auth|3", iat=later)) == name


def listed_as(cluster, token):
    return ask(cluster, 0, "GET", "/v1/users", token=token).get("you")


def test_a_stranger_is_refused_until_an_administrator_admits_them(cluster, users, issuer):
    for name in "x@other.com", "x@notexample.com", "x@example.com.other.com":
        with pytest.raises(chunkwise.Denied, match="not been admitted"):
            listed(cluster, issuer.token(name, groups=["guests"]))
    guest = issuer.token("x@other.com", groups=["guests"])
    host = issuer.token("host@example.com", groups=["guests"])
    with chunkwise.connect(cluster.folder, token=host) as db:
        db.create_table("hosts", {"n": "int"}, "n")
        db.users.grant("group:guests", "read", "hosts")
    assert not works(cluster, guest)
    assert "x@other.com" not in [user.name for user in users.list()]
    users.grant("group:guests", "read", "t")
    assert read(cluster, guest) == 6

    users.grant("group:guests", "none", "t")
    late = issuer.token("y@other.com", groups=["guests"])
    assert not works(cluster, late)
    with chunkwise.connect(cluster.folder, token=host) as db:
        db.users.grant("group:guests", "write", "hosts")
    assert not works(cluster, late)


def test_a_removed_account_stays_out_under_any_address(cluster, users, issuer):
    assert works(cluster, issuer.token("gone@example.com", sub="g"))
    users.remove("gone@example.com")
    for name, subject in ("back@example.com", "g"), ("Gone@example.com", "new"):
        with pytest.raises(chunkwise.Denied, match="removed"):
            listed(cluster, issuer.token(name, sub=subject))


def test_an_issuer_that_does_not_say_verified_can_be_trusted(start_cluster, issuer):
    cluster = start_cluster(1, **issuer.settings, sign_on_trusts_emails="true")
    cluster.connect().users.add("ann@example.com")
    assert not works(cluster, issuer.token("ann@example.com", email_verified=False))
    assert works(cluster, issuer.token("ann@example.com", email_verified=None))
    assert not works(cluster, issuer.token("ann@example.com", email_verified=None, sub="other"))


def test_revoking_all_allows_for_an_issuer_that_is_ahead(cluster, users, issuer):
    name = "early@example.com"
    used, unused = (issuer.token(name, iat=int(time.time()) + ahead) for ahead in (30, 40))
    assert works(cluster, used)
    assert any("sign on again" in note for note in users.revoke_token(name, "all"))
    assert not works(cluster, unused)


def test_the_issuers_groups_end_with_its_tokens(cluster, users, issuer):
    name = "lapsing@example.com"
    users.add(name)
    users.grant("group:lapsing", "read", "t")
    users.add_to_group(name, "lapsing")
    assert works(cluster, issuer.token(name, groups=["lapsing"]))
    with pytest.raises(chunkwise.InvalidInput, match="issuer"):
        users.remove_from_group(name, "lapsing")
    users.revoke_token(name, "all")
    users.remove_from_group(name, "lapsing")
    with pytest.raises(chunkwise.Denied, match="lacks the read right"):
        read(cluster, users.add_token(name))

    own = users.add(name := "lapsed@example.com")
    brief = issuer.token(name, groups=["lapsing"], exp=int(time.time()) + 5)
    wait_until(lambda: works(cluster, brief) or time.time() > expiry(brief))
    wait_until(lambda: time.time() > expiry(brief))
    with pytest.raises(chunkwise.Denied, match="lacks the read right"):
        read(cluster, own)


def test_a_token_with_too_many_groups_to_list_leaves_them_alone(cluster, users, issuer):
    name = "joiner@example.com"
    users.grant("group:many", "read", "t")
    listing = issuer.token(name, groups=["many"], iat=int(time.time()) - 5)
    assert read(cluster, listing) == 6
    assert works(cluster, issuer.token(name, _claim_names={"groups": "src1"}))
    assert works(cluster, issuer.token(name, hasgroups=True))
    assert read(cluster, listing) == 6
    assert listed(cluster, issuer.token(name)).sign_on_groups == []


@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_request_outlasts_newer_tokens_but_no_revocation(cluster, users, issuer, is_revoked):
    name, now = f"hasty-{is_revoked}@example.com", int(time.time())
    first = issuer.token(name, exp=now + 600)
    with chunkwise.connect(cluster.folder, token=first) as db:
        db.create_table(table := f"hasty_{is_revoked}", {"n": "int"}, "n")
    link = http.client.HTTPConnection(cluster.nodes[0]["address"], timeout=60)
    body, attempt = b'[{"n": 1}]', f"{now}{is_revoked:d}.0"
    headers = {"Authorization": f"Bearer {first}", "Content-Length": len(body)}
    link.request(
        "POST", f"/v1/tables/{table}/write", None, headers | {"Chunkwise-Attempt": attempt}
    )
    wait_until(
        lambda: "true" in json.dumps(ask(cluster, 0, "GET", f"/v1/snapshot?attempt={attempt}"))
    )
    assert all(works(cluster, issuer.token(name, jti=str(number))) for number in range(33))
    if is_revoked:
        users.revoke_token(name, "all")
    with contextlib.closing(link):
        link.send(body)
        assert link.getresponse().status == (403 if is_revoked else 200)


def test_a_load_of_a_file_asks_the_function_for_each_token(cluster, users, tmp_path):
    (tmp_path / "n.csv").write_text("n\n1\n2\n")
    tokens = [users.add("loader")]
    with chunkwise.connect(
        cluster.folder, token=lambda: tokens[0] if len(tokens) == 1 else tokens.pop()
    ) as db:
        table = db.create_table("loaded", {"n": "int"}, "n")
        tokens.append("expired")
        assert table.load(tmp_path / "n.csv").records == 2


def test_a_function_that_fails_does_not_hide_a_change(cluster, users):
    tokens = [users.add("unlucky")] * 100
    with contextlib.closing(FaultyLink(cluster, cluster.nodes[0]["address"])) as link:
        with chunkwise.Database(Transport(lambda: [link.address], tokens.pop, None)) as db:
            table = db.create_table("unlucky", {"n": "int"}, "n")
            link.catch(b"/write")
            with ThreadPoolExecutor(1) as pool:
                writing = pool.submit(table.write, [{"n": 1}])
                caught = link.caught()
                tokens.clear()
                caught.cut()
                assert isinstance(writing.exception(), chunkwise.OutcomeUnknown)
            with pytest.raises(chunkwise.Denied, match="IndexError"):
                table.get(1)


def test_an_expired_token_is_refused_and_a_function_renews_it(cluster, issuer):
    name = "brief@example.com"
    tokens = [issuer.token(name, exp=int(time.time()) + 3)]
    with chunkwise.connect(cluster.folder, token=lambda: tokens[-1]) as db:
        wait_until(lambda: works(cluster, tokens[0]) or time.time() > expiry(tokens[0]))
        wait_until(lambda: time.time() > expiry(tokens[0]))
        with pytest.raises(chunkwise.Denied, match="expired"):
            db.tables()
        tokens.append(issuer.token(name))
        assert len(db.users.list()[0].tokens) == 1


def expiry(token):
    return jwt.decode(token, options={"verify_signature": False})["exp"]


def test_a_revoked_or_removed_user_does_not_sign_on_again(cluster, users, issuer):
    name = "leaver@example.com"
    used, unused = (issuer.token(name, jti=each) for each in "ab")
    users.revoke_token(name, listed(cluster, used).tokens[0]["id"])
    assert not works(cluster, used) and not works(cluster, unused)
    assert works(cluster, issuer.token(name))
    users.remove(name)
    with pytest.raises(chunkwise.Denied, match="removed"):
        listed(cluster, issuer.token(name))


def test_more_tokens_than_a_user_can_hold_all_work(cluster, issuer):
    tokens = [issuer.token("busy@example.com", jti=str(number)) for number in range(34)]
    assert all(works(cluster, token) for token in tokens * 2)


def test_new_keys_are_fetched_and_tokens_outlast_the_issuer(cluster, issuer):
    name = "steady@example.com"
    issuer.keys["RS256"] = new_key("RS256")
    token = issuer.token(name)
    assert works(cluster, token)
    issuer.is_up = False
    try:
        cluster.command("down")
        cluster.up()
        assert works(cluster, token)
        refused = cluster.command(
            "user", "list", "--token", issuer.token(name, jti="new"), check=False
        )
        assert "cannot fetch the keys" in refused.stderr
    finally:
        issuer.is_up = True


def test_an_administrators_groups_are_backed_up(cluster, users, start_cluster, tmp_path):
    token = users.add("ann")
    cluster.command("group", "add", "risk", "ann")
    cluster.command("grant", "group:risk", "read", "t")
    assert read(cluster, token) == 6
    cluster.command("backup", tmp_path / "b")
    cluster.command("group", "remove", "risk", "ann")
    with pytest.raises(chunkwise.Denied):
        read(cluster, token)
    with chunkwise.connect(cluster.folder, token=token) as db:
        db.create_table("anns", {"n": "int"}, "n")
        with pytest.raises(chunkwise.InvalidInput, match="no user is in"):
            db.users.grant("group:rsik", "read", "anns")

    other = start_cluster(1)
    other.command("restore", tmp_path / "b")
    assert read(other, other.connect().users.add_token("ann")) == 6


def test_a_token_expires_no_later_than_the_users_own_that_made_it(cluster, users):
    def days_left(name):
        ends = [each["expires"] for u in users.list() if u.name == name for each in u.tokens]
        now = dt.datetime.now(dt.UTC)
        left = (end and (dt.datetime.fromisoformat(end) - now) / dt.timedelta(1) for end in ends)
        return sorted(round(days or 0) for days in left)

    with chunkwise.connect(cluster.folder, token=users.add("op", admin=True, days=5)) as db:
        for days in None, 0, 2:
            db.users.add_token("op", days=days)
        db.users.add("service")
        db.users.add_token("service", days=0)
    assert days_left("op") == [2, 5, 5, 5]
    assert days_left("service") == [0, 90]


@pytest.mark.parametrize("how", ["id", "all", "keep_made", "by its successor"])
def test_revoking_a_token_ends_those_made_with_it(cluster, users, how):
    def through(token):
        return chunkwise.connect(cluster.folder, token=token).users

    name = f"chief-{how.split()[0]}"
    first = users.add(name, admin=True)
    which = "all" if how == "all" else token_id(users, name)
    second = through(first).add_token(name)
    third = through(second).add(f"{name}-made")
    sibling = through(first).add_token(name)
    unrelated = users.add_token(f"{name}-made")
    asker = through(second) if how == "by its successor" else users
    asker.revoke_token(name, which, keep_made=how == "keep_made")
    left = {"keep_made": {second, third, sibling}, "by its successor": {second, third}}
    tokens = first, second, third, sibling, unrelated
    assert {each for each in tokens if works(cluster, each)} == left.get(how, set()) | {unrelated}


@pytest.mark.parametrize("how", ["id", "all", "remove"])
def test_a_chain_of_tokens_is_followed_past_those_that_have_gone(cluster, users, how):
    def through(token):
        return chunkwise.connect(cluster.folder, token=token).users

    name, heir = f"leaky-{how}", f"heir-{how}"
    leaked = users.add(name, admin=True)
    which = token_id(users, name)
    second = through(leaked).add(heir, admin=True)
    replaced = token_id(users, heir)
    third = through(second).add_token(heir)
    assert any("token that asked" in note for note in through(third).revoke_token(heir, replaced))
    if how != "id":
        users.revoke_token(name, which, keep_made=True)
    assert works(cluster, third)
    if how == "remove":
        assert "audit" in cluster.command("user", "remove", name).stderr
    else:
        users.revoke_token(name, which if how == "id" else "all")
    assert not works(cluster, third)


@pytest.mark.parametrize("how", ["revoke", "bind"])
def test_a_chain_is_followed_past_a_sign_on_that_made_room(cluster, users, issuer, how):
    name = f"crowded-{how}@example.com"
    users.add(name, admin=True)
    leaked = issuer.token(name, exp=int(time.time()) + 600)
    with chunkwise.connect(cluster.folder, token=leaked) as db:
        made = db.users.add(f"crowded-{how}")
    (tokens,) = (user.tokens for user in users.list() if user.name == name)
    (which,) = (token["id"] for token in tokens if token["label"] == "sign-on")
    assert all(works(cluster, issuer.token(name, jti=str(number))) for number in range(32))
    assert "not traced" not in cluster.command("token", "list").stdout
    if how == "bind":
        users.bind(name, "a new account")
    else:
        assert works(cluster, leaked)
        users.revoke_token(name, which)
    assert not works(cluster, made)


def test_tokens_that_a_removal_has_kept_can_be_revoked_later(cluster, users):
    with chunkwise.connect(cluster.folder, token=users.add("founder", admin=True)) as db:
        made = db.users.add("founders-service")
    cluster.command("user", "remove", "founder", "--keep-made")
    assert works(cluster, made)
    users.revoke_token("founder", "all")
    assert not works(cluster, made)


def token_id(users, name):
    return next(user for user in users.list() if user.name == name).tokens[0]["id"]


def test_a_founder_that_waits_for_its_seeds_takes_no_user(issuer, tmp_path):
    nodes = Deployment(tmp_path, 2)
    settings = dict(issuer.settings, sign_on_domains="*")
    nodes.start(0, [0, 1], "--found", *(f"--set={name}={to}" for name, to in settings.items()))
    try:
        nodes.wait_for_voters(1)
        login = dict(nodes.login, token=issuer.token("ann@example.com"))
        with pytest.raises(chunkwise.Unavailable, match="takes no change until a second node"):
            chunkwise.connect(nodes.addresses[0], timeout=4, **login)
        with nodes.connect(0) as db:
            assert db.users.list() == []
    finally:
        nodes.power_off(0)


@pytest.mark.known_issue("hole-2282")
def test_a_users_grant_does_not_keep_a_group_open(cluster, users, issuer):
    with cluster.connect() as db:
        db.create_table("project", {"n": "int"}, "n")
        users.grant("group:project", "read", "project")
        with chunkwise.connect(cluster.folder, token=users.add("keeper")) as keeper:
            keeper.create_table("keepers", {"n": "int"}, "n")
            keeper.users.grant("group:project", "read", "keepers")
        db.drop_table("project")
    assert not works(cluster, issuer.token("z@other.com", groups=["project"]))
