class Gate:
    """Nudges its threshold so that about `target` of the traffic is blocked."""

    def __init__(self, target, step):
        self.target, self.step = target, step
        self.threshold = 0.5

    def blocks(self, score):
        blocked = score > self.threshold
        self.threshold *= 1 + self.step * (blocked - self.target)
        return blocked


def job(records, target, step):
    gate = Gate(target, step)
    blocked = genuine = 0
    for login in records:
        if gate.blocks(login.bot_score):
            blocked += 1
            genuine += login.success
    return {"threshold": gate.threshold, "blocked": blocked, "genuine_blocked": genuine}
