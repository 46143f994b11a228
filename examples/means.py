"""The mean and the volume-weighted mean, exactly and with noise; then ranges for the next period."""

import json

from local_alliance import announce_session, finish_session, start_alliance

from peermean.statistics.ranges import propose_ranges

SESSION = {
    "topic": "dry-van",
    "period": "2027-01",
    "statistics": ["mean", "weighted_mean"],
    "max_volume": 100,
    "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}],
}

with start_alliance() as clients:
    session_id = announce_session(clients, SESSION)
    for index, client in enumerate(clients):
        client.submit_file(
            session_id, f"lane,cost,volume\nCHI-ATL,{1600 + 50 * index},{20 + 5 * index}".encode()
        )
    lane = finish_session(clients, session_id)["CHI-ATL"]
    print(f"mean {lane.mean:.2f}; one member can have moved it by {lane.influence:.2f}")
    print(f"weighted_mean {lane.weighted_mean:.2f}; by {lane.weighted_mean_influence:.2f}")

    result = json.loads(clients[0].export_result(session_id))
    (proposed,) = propose_ranges(clients[0].get_spec(session_id), [result]).lanes
    print(f"proposed range {proposed.min:.2f} to {proposed.max:.2f}")

    # The members reuse their costs, which exact sums could expose, so each adds up to 2% of the range.
    lanes = [{"lane": "CHI-ATL", "min": proposed.min, "max": proposed.max}]
    session_id = announce_session(
        clients, {"topic": "dry-van", "period": "2027-02", "noise": 0.02, "lanes": lanes}
    )
    for index, client in enumerate(clients):
        client.submit_file(session_id, f"lane,cost\nCHI-ATL,{1600 + 50 * index}".encode(), allow_repeat=True)
    lane = finish_session(clients, session_id)["CHI-ATL"]
    print(
        f"mean with noise {lane.mean:.2f}; one member and the noise can have moved it by {lane.influence:.2f}"
    )
