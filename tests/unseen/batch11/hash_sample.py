def job(records, one_in):
    picked, value, lowest = 0, 0.0, []
    for tx in records:
        if int.from_bytes(tx.tx_hash[-3:], "big") % one_in == 0:
            picked += 1
            value += tx.usd
            lowest = sorted(lowest + [tx.tx_hash.hex()])[:10]
    return {"picked": picked, "estimate": round(value * one_in), "review": lowest}
