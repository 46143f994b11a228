"""Prices that maximize the summed profit, although capacity and backhaul costs link each member's lanes."""

from concurrent.futures import ThreadPoolExecutor

from local_alliance import TIMEOUT_SECONDS, announce_session, start_alliance

from peermean.statistics.profit.fleet import Fleet, FleetLane

SESSION = {
    "topic": "dry-van",
    "period": "2027-01",
    "max_volume": 1000,
    "objective": {"type": "profit", "pass_count": 5},
    "lanes": [{"lane": "CHI-ATL", "min": 1000, "max": 5000}, {"lane": "ATL-CHI", "min": 1000, "max": 5000}],
}
FILE = """lane,cost,volume,price,elasticity,miles
CHI-ATL,{cost},40,2200,3,720
ATL-CHI,1450,20,1800,3,720
capacity,0.60,35000,,,
balance,450,,,,
"""
FLEET = Fleet([FleetLane("CHI-ATL", 1600, 40, 2200, 3), FleetLane("ATL-CHI", 1450, 20, 1800, 3)])


def compute_empty_trip_cost(loads):
    return 10 * (loads[0] - loads[1]) ** 2


with start_alliance() as clients, ThreadPoolExecutor() as executor:
    session_id = announce_session(clients, SESSION)
    for index, client in enumerate(clients[:-1]):  # Their nodes answer the later passes by themselves.
        client.submit_file(session_id, FILE.format(cost=1500 + 20 * index).encode())
    clients[-1].submit_fleet(session_id, FLEET, compute_empty_trip_cost)
    # A function stays in the member's own program, which must run until the last pass.
    future = executor.submit(
        clients[-1].wait_for_prices, session_id, TIMEOUT_SECONDS, compute_empty_trip_cost
    )
    clients[0].close_session(session_id)
    report = future.result()
    for item in report.passes:
        print(f"pass {item.number}: {len(item.counted)} members counted")
    for lane in report.lanes:
        print(f"{lane.lane}: price {lane.price:.2f}, last step {lane.last_step:.2f}")
