"""Ways to draw the parameters that the descriptions of this batch share."""

from wide.tuning._twin_tools import day


def since(rng, facts):
    return {"since": day(rng, facts, 20, 140)}


def big_merchant(rng, facts):
    return {"merchant": facts.merchant(rng.choice([0, 0, 0, 1, 2, 7]))}


def suspect(rng, facts):
    hot = rng.random() < 0.75
    return {"account": facts.hot_account if hot else rng.randrange(facts.accounts)}
