"""One member claims the maximum. That would move a plain mean by 19%, but hardly moves these figures."""

from local_alliance import announce_session, finish_session, start_alliance

SESSION = {
    "topic": "dry-van",
    "period": "2027-01",
    "statistics": ["mean", "trimmed_mean", "median", "quartiles"],
    "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}],
}
HONEST_COSTS = [1510, 1590, 1660, 1720, 1780, 1840, 1900, 1970, 2050, 2130, 2240]

with start_alliance() as clients:
    session_id = announce_session(clients, SESSION)
    for client, cost in zip(clients, [*HONEST_COSTS, 6000], strict=True):
        client.submit_file(session_id, f"lane,cost\nCHI-ATL,{cost}".encode())
    lane = finish_session(clients, session_id)["CHI-ATL"]

print(f"honest mean {sum(HONEST_COSTS) / len(HONEST_COSTS):.2f}")
print(f"published mean {lane.mean:.2f}")
for field in ("trimmed_mean", "first_quartile", "median", "third_quartile"):
    print(f"{field} {getattr(lane, field):.2f}, within {getattr(lane, field + '_tolerance'):.2f}")
