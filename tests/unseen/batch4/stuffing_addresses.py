def job(records, min_users):
    tried = {}
    for e in records:
        if e.event == "login" and not e.success:
            tried.setdefault(e.ip, set()).add(e.user_id)
    bad = {ip for ip, users in tried.items() if len(users) >= min_users}
    exposed = {e.user_id for e in records if e.success and e.mfa is None and e.ip in bad}
    top = sorted(bad, key=lambda ip: (-len(tried[ip]), ip))[:10]
    return {
        "bad_ips": len(bad),
        "exposed_users": len(exposed),
        "top": [(ip, len(tried[ip])) for ip in top],
    }
