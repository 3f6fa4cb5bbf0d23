def job(records, factor=5):
    average = {}
    jumps = {}
    for r in records:
        agent = r.agent_id
        if agent not in average:
            average[agent] = r.amount
            continue
        if r.amount > factor * average[agent]:
            jumps[agent] = jumps.get(agent, 0) + 1
        average[agent] = 0.9 * average[agent] + 0.1 * r.amount
    worst = sorted(jumps, key=lambda a: (-jumps[a], a))[:12]
    return [(a, jumps[a], round(average[a], 2)) for a in worst]
