# compare the cash the terminal reports with what it should have after each transaction


def job(records, tolerance=400):
    short = {}
    terminal = None
    expected = None
    for t in records:
        if t.terminal_id != terminal:
            terminal = t.terminal_id
            expected = None
        if expected is not None and t.result == "ok":
            if t.kind == "withdrawal":
                expected -= t.amount
            else:
                expected += t.amount
        if t.cash_after is not None:
            if expected is not None and expected - t.cash_after > tolerance:
                if terminal not in short:
                    short[terminal] = [terminal, t.operator, 0, 0]
                short[terminal][2] += 1
                short[terminal][3] += expected - t.cash_after
            expected = t.cash_after
    rows = list(short.values())
    rows.sort(key=lambda x: x[3], reverse=True)
    return {"missing": sum(x[3] for x in rows), "terminals": rows[:25]}
