def job(records):
    good = sum(1 for r in records if r.success)
    out = {"logins": len(records), "successful": good}
    for method in ("sms", "totp", "push"):
        used = len([r for r in records if r.success and r.mfa == method])
        out[method] = "%.1f%%" % (100 * used / good)
    out["bot_got_in"] = any(r.success and r.mfa is None and r.bot_score > 0.95 for r in records)
    out["first"] = min(r.ts for r in records).isoformat()
    out["last"] = max(r.ts for r in records).isoformat()
    return out
