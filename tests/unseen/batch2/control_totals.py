import zlib


def job(records):
    checksum = 0
    for p in records:
        line = f"{p.merchant_id}|{p.payout_no}|{p.net}|{p.currency}"
        checksum = (checksum + zlib.crc32(line.encode())) % 2**32
    unbalanced = [
        (p.merchant_id, p.payout_no)
        for p in records
        if p.gross - p.fees - p.refunds - p.chargebacks != p.net
    ]
    return {
        "rows": len(records),
        "net": sum(p.net for p in records),
        "checksum": f"{checksum:08x}",
        "unbalanced": len(unbalanced),
        "first_unbalanced": unbalanced[:10],
    }
