# Card testing: a couple of tiny probes and then a real purchase goes through.


def job(records, probe_max, spend_min, hours):
    alerts = []
    current_card = None
    probes = 0
    last_probe = None
    for row in records:
        if row.card_id != current_card:
            current_card = row.card_id
            probes = 0
            last_probe = None
        if last_probe is not None:
            if (row.authorised_at - last_probe).total_seconds() > hours * 3600:
                probes = 0
        if row.amount <= probe_max:
            probes = probes + 1
            last_probe = row.authorised_at
        elif row.approved and row.amount >= spend_min and probes >= 2:
            alerts.append(
                {"card": row.card_id, "auth": row.auth_no, "probes": probes, "amount": row.amount}
            )
            probes = 0
    return alerts
