import math


def job(records):
    pulls = {"primary": 1, "backup": 1}
    wins = {"primary": 1, "backup": 1}
    for ch in records:
        spread = 2 * math.log(sum(pulls.values()))
        choice = max(pulls, key=lambda g: wins[g] / pulls[g] + math.sqrt(spread / pulls[g]))
        if choice == ch.gateway:
            pulls[choice] += 1
            wins[choice] += ch.error is None
    return pulls, wins
