# Start from the IPs where we saw scripts, then add the devices used there, those devices'
# other IPs, and so on.


def job(records, markers, rounds):
    bad_ips = set()
    for e in records:
        for marker in markers:
            if marker in e.user_agent:
                bad_ips.add(e.ip)

    bad_devices = set()
    growth = []
    for _ in range(rounds):
        for e in records:
            if e.fingerprint is not None and e.ip in bad_ips:
                bad_devices.add(e.fingerprint)
        before = len(bad_ips)
        for e in records:
            if e.fingerprint in bad_devices:
                bad_ips.add(e.ip)
        growth.append((len(bad_ips), len(bad_devices)))
        if len(bad_ips) == before:
            break

    exposed = set()
    for e in records:
        if e.success and e.ip in bad_ips:
            exposed.add(e.customer_id)
    return {"growth": growth, "ips": sorted(bad_ips), "customers": sorted(exposed)}
