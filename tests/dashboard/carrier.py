"""A small carrier's lanes, its export of loads, and the sessions and peers around it."""

import io
import random
from datetime import date, timedelta

import openpyxl

from tests.node.support import TIMEOUT_SECONDS

MARKETS = {
    "Chicago": ("606", "604", "605"),
    "Atlanta": ("303", "300"),
    "Dallas": ("752", "750", "761"),
    "Memphis": ("381", "386"),
    "Columbus": ("432", "430"),
}
MILES = {
    "Chicago-Atlanta": 716,
    "Chicago-Dallas": 967,
    "Chicago-Memphis": 533,
    "Chicago-Columbus": 356,
    "Atlanta-Chicago": 716,
    "Atlanta-Dallas": 781,
    "Atlanta-Memphis": 384,
    "Dallas-Chicago": 967,
    "Dallas-Memphis": 452,
    "Memphis-Chicago": 533,
    "Memphis-Atlanta": 384,
    "Columbus-Chicago": 356,
}
OWN_LANES = ("Chicago-Atlanta", "Chicago-Memphis", "Atlanta-Chicago", "Dallas-Memphis", "Memphis-Chicago")
HEADER = (
    "Load #",
    "Pickup Date",
    "Customer",
    "Origin Zip",
    "Dest Zip",
    "Miles",
    "Linehaul",
    "Fuel Surcharge",
)
CUSTOMERS = ("Midwest Paper", "=Acme Foods", "Delta Plastics", "<b>Riverside</b> Steel")
LOADS_PER_MONTH = 20


def create_freight_spec(topic, period, **fields):
    lanes = [
        {"lane": name, "min": 300, "max": 6000, "attributes": {"miles": miles}}
        for name, miles in MILES.items()
    ]
    markets = [{"market": name, "locations": prefixes} for name, prefixes in MARKETS.items()]
    terms = {"lanes": lanes, "markets": markets, "currency": "USD", "cost_includes": "linehaul and fuel"}
    return {"topic": topic, "period": period, **terms, **fields}


def compute_market_cost(lane, period):
    return (350 + 1.9 * MILES[lane]) * (1 + 0.012 * int(period[-2:]))


def generate_loads(period):
    """Return the loads of the month `period` as `(lane, row)`. They depend only on `period`."""
    generator, loads = random.Random(period), []
    for index in range(LOADS_PER_MONTH):
        lane = OWN_LANES[index % len(OWN_LANES)]
        zip_codes = [
            f"{generator.choice(MARKETS[name])}{generator.randrange(1, 60):02}" for name in lane.split("-")
        ]
        cost = compute_market_cost(lane, period) * generator.gauss(0.96 + 0.025 * OWN_LANES.index(lane), 0.03)
        pickup_date = date.fromisoformat(f"{period}-01") + timedelta(index * 27 // LOADS_PER_MONTH)
        number, customer = 48_000 + 100 * int(period[-2:]) + index, generator.choice(CUSTOMERS)
        amounts = round(0.8 * cost, 2), round(0.2 * cost, 2)
        loads.append((lane, (number, pickup_date, customer, *zip_codes, MILES[lane], *amounts)))
    return loads


def compute_own_costs(period):
    """Return each lane's mean of linehaul plus fuel over the loads of `period`."""
    loads = generate_loads(period)
    totals = {lane: [sum(row[-2:]) for name, row in loads if name == lane] for lane in OWN_LANES}
    return {lane: sum(costs) / len(costs) for lane, costs in totals.items()}


def create_export(period):
    """Return a workbook with a title, the loads of `period` and of the month before, and a total."""
    previous_period = f"{date.fromisoformat(f'{period}-01') - timedelta(1):%Y-%m}"
    rows = [row for month in (previous_period, period) for _, row in generate_loads(month)]
    total = ("Total", *[None] * 5, *(round(sum(row[index] for row in rows), 2) for index in (-2, -1)))
    workbook = openpyxl.Workbook()
    for row in (("Settled loads",), (), HEADER, *rows, total):
        workbook.active.append(row)
    for (cell,) in workbook.active.iter_rows(min_col=3, max_col=3):
        cell.data_type = "s" if cell.value else cell.data_type  # A customer's name is no formula.
    workbook.save(stream := io.BytesIO())
    return stream.getvalue()


def submit_market_costs(clients, session_id, period):
    for index, client in enumerate(clients):
        generator = random.Random(f"{period}/{index}")
        rows = (
            f"{lane},{compute_market_cost(lane, period) * generator.gauss(1, 0.05):.2f}\n" for lane in MILES
        )
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, "".join(["lane,cost\n", *rows]).encode())
