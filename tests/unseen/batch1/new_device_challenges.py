from collections import defaultdict


def job(records):
    """Extra challenges per month if every unfamiliar device had to pass MFA."""
    challenges = defaultdict(int)
    current, known = None, set()
    for login in records:
        if login.account_id != current:
            current, known = login.account_id, set()
        if login.device_id is None or not login.success:
            continue
        if known and login.device_id not in known and not login.mfa:
            challenges[login.ts.year, login.ts.month] += 1
        known.add(login.device_id)
    return sorted(challenges.items())
