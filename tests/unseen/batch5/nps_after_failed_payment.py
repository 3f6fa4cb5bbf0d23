def job(records):
    answers = {"had a failure": [0, 0, 0], "never failed": [0, 0, 0]}
    subscriber = None
    for r in records:
        if r.subscriber_id != subscriber:
            subscriber = r.subscriber_id
            group = "never failed"
        if r.status == "failed":
            group = "had a failure"
        if r.nps is not None:
            answers[group][0 if r.nps <= 6 else 1 if r.nps <= 8 else 2] += 1
    return {
        name: {
            "answers": bad + neutral + good,
            "nps": round(100 * (good - bad) / (bad + neutral + good), 1),
        }
        for name, (bad, neutral, good) in answers.items()
    }
