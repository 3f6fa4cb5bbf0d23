"""Signing on through an issuer, groups, and the ends of tokens."""

import datetime as dt
import time
from concurrent.futures import ThreadPoolExecutor

import jwt
import pytest
from local_cluster import LocalCluster, wait_until
from scripted_issuer import Issuer, new_key

import chunkwise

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
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, issuer.settings).running() as cluster:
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
    ]:
        with pytest.raises(chunkwise.Denied, match=reason):
            listed(cluster, token)
    assert name not in [user.name for user in users.list()]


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


def token_id(users, name):
    return next(user for user in users.list() if user.name == name).tokens[0]["id"]
