"""Jobs behind the operations and product dashboards."""

import collections
import datetime as dt
import math
import statistics as st


def fraud_ticker(rows, start, end):
    frauds = [r for r in rows if r.is_fraud and start <= r.ts < end]
    missed = [r for r in frauds if r.status == "approved"]
    return {
        "attempts": len(frauds),
        "missed": len(missed),
        "victims": len({r.account for r in missed}),
        "loss_usd": sum(r.amount_usd for r in missed),
        "worst_usd": max((r.amount_usd for r in missed), default=0),
    }


def error_budget_burn(rows, start, end, slow_ms, objective):
    """The share of the period's budget of slow answers used up by each day."""
    total = 0
    slow = collections.Counter()
    for r in rows:
        if start <= r.ts < end:
            total += 1
            if r.latency_ms > slow_ms:
                slow[r.ts.date()] += 1
    budget = total * (1 - objective)
    used, chart = 0, []
    for day in sorted(slow):
        used += slow[day]
        chart.append((day.isoformat(), slow[day], used / budget))
    return chart


def travel_destinations(rows, home, start, end):
    spend = collections.defaultdict(float)
    visitors = collections.defaultdict(set)
    for r in rows:
        in_person = r.channel in {"pos", "atm"}
        away = r.home_country == home and r.country != home
        if in_person and away and r.status == "approved" and start <= r.ts < end:
            spend[r.country] += r.amount_usd
            visitors[r.country].add(r.account)
    return [(c, len(visitors[c]), usd, usd / len(visitors[c])) for c, usd in sorted(spend.items())]


def trading_pattern(rows, merchant, utc_offset):
    """A merchant's sales by weekday and shift, on its own clock."""
    zone = dt.timezone(dt.timedelta(hours=utc_offset))
    shifts = ["night", "morning", "afternoon", "evening"]
    grid = {}
    for r in rows:
        if r.merchant == merchant and r.kind == "purchase" and r.status == "approved":
            local = r.ts.astimezone(zone)
            key = (local.strftime("%a"), shifts[local.hour // 6])
            n, usd = grid.get(key, (0, 0.0))
            grid[key] = (n + 1, usd + r.amount_usd)
    return grid


def cash_machines_to_refill(rows, start, end, top):
    net = collections.Counter()
    for r in rows:
        if r.channel != "atm" or r.status != "approved" or not start <= r.ts < end:
            continue
        machine = r.descriptor.split()[1]
        cents = round(r.amount_usd * 100)
        net[r.country, machine] += cents if r.kind == "withdrawal" else -cents
    ranked = sorted(net.items(), key=lambda kv: (-kv[1], kv[0]))
    return [(country, machine, cents / 100) for (country, machine), cents in ranked[:top]]


def typical_monthly_spend(rows, since):
    """Median and mean of what an active customer spends in a month, by market."""
    spent = collections.defaultdict(float)
    for r in rows:
        if r.kind == "purchase" and r.status == "approved" and r.ts >= since:
            spent[r.home_country, r.ts.month, r.account] += r.amount_usd
    samples = collections.defaultdict(list)
    for (market, month, _), usd in spent.items():
        samples[market, month].append(usd)
    return {key: (len(v), st.median(v), st.fmean(v)) for key, v in samples.items()}


def share_of_wallet(rows, merchant, since):
    """A merchant's customers, by the tenths of their card spend that it gets."""
    everywhere = collections.defaultdict(int)
    here = collections.defaultdict(int)
    for r in rows:
        if r.ts < since or r.kind != "purchase" or r.status != "approved":
            continue
        cents = round(r.amount_usd * 100)
        everywhere[r.account] += cents
        if r.merchant == merchant:
            here[r.account] += cents
    tenths = collections.Counter(10 * c // everywhere[a] for a, c in here.items() if c)
    return sorted(tenths.items())


def decline_map(rows, start, end, cell, min_attempts):
    tiles = collections.defaultdict(lambda: {"n": 0, "declined": 0})
    for r in rows:
        if r.lat is None or r.ts < start or r.ts >= end:
            continue
        tile = tiles[math.floor(r.lat / cell), math.floor(r.lon / cell)]
        tile["n"] += 1
        tile["declined"] += int(r.status == "declined")
    return [
        {"lat": y * cell, "lon": x * cell, "n": v["n"], "rate": v["declined"] / v["n"]}
        for (y, x), v in tiles.items()
        if v["n"] >= min_attempts
    ]


def smoothed_sales(rows, channel, days):
    daily = collections.defaultdict(float)
    sales = (r for r in rows if r.kind == "purchase" and r.status == "approved")
    for r in sales:
        if r.channel == channel:
            daily[r.ts.strftime("%Y-%m-%d")] += r.amount_usd
    window = collections.deque(maxlen=days)
    series = []
    for day, usd in sorted(daily.items()):
        window.append(usd)
        series.append((day, usd, sum(window) / len(window)))
    return series


def app_and_web_overlap(rows, start, end):
    app, web = set(), set()
    for r in rows:
        if r.device and start <= r.ts < end:
            if r.channel == "web":
                web.add(r.device)
            else:
                app.add(r.device)
    return {"app only": len(app - web), "web only": len(web - app), "both": len(app & web)}
