def job(records):
    modes = []
    for r in records:
        if r.entry_mode not in modes:
            modes.append(r.entry_mode)
    table = []
    for mode in modes:
        total = 0
        ok = 0
        for r in records:
            if r.entry_mode == mode:
                total += 1
                if r.approved:
                    ok += 1
        table.append([mode, total, ok, round(ok / total * 100, 1)])
    return table
