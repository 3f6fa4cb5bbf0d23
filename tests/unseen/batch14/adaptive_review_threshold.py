"""Replay the self-tuning manual review threshold over the extract, in file order."""


class Controller:
    """Raises the bar after each referral and lowers it slowly otherwise."""

    def __init__(self, threshold, target_rate, step):
        self.threshold = threshold
        self.target_rate = target_rate
        self.step = step

    def refer(self, risk):
        referred = risk >= self.threshold
        self.threshold *= 1 + self.step * (referred - self.target_rate)
        return referred

    def confirm_scam(self):
        self.threshold *= 1 - self.step / 2


def job(records, target_rate, start, step):
    controller = Controller(start, target_rate, step)
    referred = caught = missed = 0
    peak = start
    for p in records:
        risk = p.amount * {"no_match": 3.0, "close": 1.5}.get(p.name_check, 1.0)
        if controller.refer(risk):
            referred += 1
            if p.scam_reported:
                caught += 1
                controller.confirm_scam()
        elif p.scam_reported:
            missed += 1
        peak = max(peak, controller.threshold)
    return {
        "referred": referred,
        "caught": caught,
        "missed": missed,
        "final_threshold": round(controller.threshold, 2),
        "peak_threshold": round(peak, 2),
    }
