def job(records, hours):
    # how often does a device turn up with a different card soon after the last one?
    by_device = {}
    for r in records:
        if r.device_id is not None:
            if r.device_id not in by_device:
                by_device[r.device_id] = []
            by_device[r.device_id].append((r.authorised_at, r.card_id))

    result = []
    for device in sorted(by_device):
        uses = by_device[device]
        uses.sort()
        switches = 0
        fastest = None
        for i in range(1, len(uses)):
            gap = (uses[i][0] - uses[i - 1][0]).total_seconds()
            if uses[i][1] != uses[i - 1][1] and gap <= hours * 3600:
                switches += 1
                if fastest is None or gap < fastest:
                    fastest = gap
        if switches > 0:
            result.append([device, switches, fastest])
    return result
