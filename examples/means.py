"""The mean and the volume-weighted mean over two periods. Noise hides that the files repeat."""

from local_alliance import announce_session, finish_session, start_alliance

SESSION = {
    "topic": "dry-van",
    "statistics": ["mean", "weighted_mean"],
    "max_volume": 100,
    "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}],
}

with start_alliance() as clients:
    for period in ("2027-01", "2027-02"):
        session_id = announce_session(clients, SESSION | {"period": period})
        for index, client in enumerate(clients):
            rows = f"lane,cost,volume\nCHI-ATL,{1600 + 50 * index},{20 + 5 * index}"
            client.submit_file(session_id, rows.encode())
        lane = finish_session(clients, session_id)["CHI-ATL"]
        print(f"{period} mean {lane.mean:.2f} ± {lane.margin:.2f}; influence {lane.influence:.2f}")
        print(
            f"{period} weighted_mean {lane.weighted_mean:.2f}; influence {lane.weighted_mean_influence:.2f}"
        )
