def job(records):
    return {
        "rows": len(records),
        "from": min(e.at for e in records),
        "to": max(e.at for e in records),
        "coordinates_paired": all((e.lat is None) == (e.lon is None) for e in records),
        "any_very_slow": any(e.latency_ms > 2500 for e in records),
        "missing": {
            col: sum(getattr(e, col) is None for e in records)
            for col in ("device_id", "lat", "mfa")
        },
        "events": sorted({e.event for e in records}),
    }
