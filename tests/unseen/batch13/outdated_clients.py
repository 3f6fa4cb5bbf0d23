import re


def job(records, minimum):
    # who would be locked out if we enforced minimum versions?
    report = {}
    for event in records:
        if event.kind != "login":
            continue
        found = re.findall(r"([A-Za-z-]+)/(\d+)", event.user_agent)
        try:
            client, major = found[-1]
            verdict = "ok" if int(major) >= minimum[client] else "outdated"
        except (IndexError, KeyError):
            client, verdict = "other", "unsupported"
        key = client + " (" + verdict + ")"
        if key not in report:
            report[key] = {"logins": 0, "failed": 0, "last_seen": event.occurred_at}
        report[key]["logins"] += 1
        if not event.success:
            report[key]["failed"] += 1
        if event.occurred_at > report[key]["last_seen"]:
            report[key]["last_seen"] = event.occurred_at
    return report
