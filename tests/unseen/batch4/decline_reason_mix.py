from collections import Counter, defaultdict


def job(records):
    mix = defaultdict(Counter)
    for auth in records:
        if auth.decline_reason is not None:
            mix[auth.entry_mode][auth.decline_reason] += 1
    return {mode: reasons.most_common(3) for mode, reasons in mix.items()}
