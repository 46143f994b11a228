"""Prices that minimize quadratic costs: with a penalty below cost, then with a coupling and a constraint."""

from local_alliance import announce_session, finish_session, format_price, start_alliance

LANES = [{"lane": "CHI-ATL", "min": 400, "max": 6000}, {"lane": "ATL-CHI", "min": 400, "max": 6000}]
ASYMMETRIC_SESSION = {
    "topic": "dry-van",
    "period": "2027-01",
    "max_volume": 100,
    "objective": {"type": "quadratic", "below_cost_penalty": 2},
    "lanes": LANES,
}
COUPLED_SESSION = {
    "topic": "reefer",
    "period": "2027-01",
    "max_volume": 100,
    "objective": {
        "type": "quadratic",
        "couplings": [{"lane": "headhaul premium", "terms": {"CHI-ATL": 1, "ATL-CHI": -1}}],
        "constraints": [{"terms": {"CHI-ATL": 1, "ATL-CHI": 1}, "max": 4000}],
    },
    "lanes": [*LANES, {"lane": "headhaul premium", "min": -2000, "max": 2000}],
}

with start_alliance() as clients:
    session_id = announce_session(clients, ASYMMETRIC_SESSION)
    for index, client in enumerate(clients):
        rows = [
            "lane,cost,volume",
            f"CHI-ATL,{1600 + 50 * index},40",
            f"ATL-CHI,{1200 + 30 * index},{10 + index}",
        ]
        client.submit_file(session_id, "\n".join(rows).encode())
    for name, lane in finish_session(clients, session_id).items():
        print(f"{name}: mean {lane.mean:.2f}, {format_price(lane)}")

    session_id = announce_session(clients, COUPLED_SESSION)
    for index, client in enumerate(clients):
        rows = ["lane,cost,volume", f"CHI-ATL,{2300 + 40 * index},30", f"ATL-CHI,{1500 + 20 * index},30"]
        client.submit_file(session_id, "\n".join([*rows, f"headhaul premium,{400 + 10 * index},15"]).encode())
    for name, lane in finish_session(clients, session_id).items():
        print(f"{name}: coupled {format_price(lane)}")
