from dataclasses import dataclass


@dataclass
class Confusion:
    tp: int = 0
    fp: int = 0
    fn: int = 0
    tn: int = 0

    def add(self, flagged, fraud):
        if flagged and fraud:
            self.tp += 1
        elif flagged:
            self.fp += 1
        elif fraud:
            self.fn += 1
        else:
            self.tn += 1

    @property
    def precision(self):
        return self.tp / max(self.tp + self.fp, 1)

    @property
    def recall(self):
        return self.tp / max(self.tp + self.fn, 1)


def job(records, cutoffs):
    matrices = {c: Confusion() for c in cutoffs}
    for auth in records:
        for cutoff, matrix in matrices.items():
            matrix.add(auth.fraud_score >= cutoff, auth.is_fraud)
    return [(c, m.precision, m.recall) for c, m in matrices.items()]
