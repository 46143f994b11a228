"""Model-written exports in the styles of dispatch systems, accounting programs and rate sheets.

Each is generated from seeded loads, so that its right costs follow from those and not from the reader.
"""

import csv
import io
import random
from datetime import date, datetime, timedelta
from statistics import mean
from typing import NamedTuple

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.markets import Market
from peermean.statistics.spec import SessionSpec
from tests.files.support import build_workbook, create_workbook, save_workbook

TOWNS = {
    "CHI": ("Chicago", "IL", "60632"),
    "ATL": ("Atlanta", "GA", "30336"),
    "DAL": ("Dallas", "TX", "75212"),
    "LAX": ("Los Angeles", "CA", "90058"),
    "MEM": ("Memphis", "TN", "38118"),
    "IND": ("Indianapolis", "IN", "46241"),
    "STL": ("Saint Louis", "MO", "63147"),
    "BOI": ("Boise", "ID", "83716"),
}
MILES = {"CHI-ATL": 716, "ATL-CHI": 716, "DAL-LAX": 1435, "MEM-IND": 465, "IND-CHI": 183, "STL-DAL": 631}
MARKETS = tuple(
    Market(code, (f"{town}, {state}", zip_code[:3])) for code, (town, state, zip_code) in TOWNS.items()
)


def create_freight_spec(month=1, **fields):
    lanes = tuple(LaneSpec(name, 300, 8000) for name in MILES)
    defaults = {"currency": "USD", "cost_includes": "linehaul and fuel", "markets": MARKETS}
    return SessionSpec(
        **{"topic": "dry-van", "period": f"2027-{month:02}", "lanes": lanes} | defaults | fields
    )


class Load(NamedTuple):
    number: int
    day: date
    lane: str
    linehaul: float
    fuel: float
    detention: int
    customer: str
    is_reefer: bool
    is_cancelled: bool

    @property
    def ends(self):
        return [TOWNS[code] for code in self.lane.split("-")]

    @property
    def miles(self):
        return MILES.get(self.lane, 1750)

    @property
    def cost(self):
        return round(self.linehaul + self.fuel, 2)


def create_loads(month, has_other_rows=True):
    """With `has_other_rows`, some loads are of the month before, of another lane, reefers, or cancelled."""
    generator, loads = random.Random(month), []
    for index in range(120):
        lane = generator.choice([*MILES, *["CHI-BOI"] * has_other_rows])
        miles = MILES.get(lane, 1750)
        loads.append(
            Load(
                480_000 + 1000 * month + index,
                date(2027, month, 1) + timedelta(generator.randrange(-20 * has_other_rows, 28)),
                lane,
                round(300 + miles * generator.uniform(1.7, 2.3), 2),
                round(miles * generator.uniform(0.38, 0.46), 2),
                generator.choice([0] * 9 + [75, 150]),
                generator.choice(["Acme Foods", "Globex", "Initech Paper", "Northwind"]),
                has_other_rows and generator.random() < 0.2,
                has_other_rows and generator.random() < 0.08,
            )
        )
    return sorted(loads, key=lambda load: load.day)


def average_costs(loads, month):
    loads = [load for load in loads if load.day.month == month and not (load.is_reefer or load.is_cancelled)]
    return {lane: mean(load.cost for load in loads if load.lane == lane) for lane in MILES}


def write_csv(rows, delimiter=",", encoding="utf-8"):
    stream = io.StringIO()
    csv.writer(stream, delimiter=delimiter).writerows(rows)
    return stream.getvalue().encode(encoding)


def create_dispatch_export(month):
    loads = create_loads(month)
    header = "Order #,Status,Ship Date,Del Date,Customer,Shipper City,Shipper St,Consignee City,Consignee St,"
    header += "Trailer Type,Miles,Weight,Freight Chg,FSC,Detention,Driver Pay"
    rows = [
        [
            *(load.number, "Void" if load.is_cancelled else "Delivered", f"{load.day:%m/%d/%Y}"),
            *(f"{load.day + timedelta(2):%m/%d/%Y}", load.customer, *load.ends[0][:2], *load.ends[1][:2]),
            *("Reefer" if load.is_reefer else "Van", load.miles, 30_000 + load.number % 97 * 100),
            *(
                f"${load.linehaul:,.2f}",
                f"${load.fuel:,.2f}",
                load.detention or "",
                f"{load.miles * 0.62:.2f}",
            ),
        ]
        for load in loads
    ]
    return write_csv([header.split(","), *rows]), average_costs(loads, month)


def create_revenue_report(month):
    loads = create_loads(month, False)
    header = [
        "Pro",
        "PU Date",
        "Orig Zip",
        "Dest Zip",
        "Ld Miles",
        "Linehaul",
        "Fuel",
        "Total Revenue",
        "RPM",
    ]
    rows = [
        [
            *(load.number, load.day, int(load.ends[0][2]), int(load.ends[1][2]), load.miles),
            *(load.linehaul, load.fuel, load.cost, round(load.cost / load.miles, 2)),
        ]
        for load in loads
    ]
    total = ["Grand Total", *[None] * 4, *(round(sum(row[index] for row in rows), 2) for index in (5, 6, 7))]
    title = [["Prairie Freight LLC"], [f"Revenue by load, 2027-{month:02}"], []]
    footer = [[], ["Confidential and for internal use only"]]
    return create_workbook([*title, header, *rows, total, *footer]), average_costs(loads, month)


def create_invoice_lines(month):
    loads = create_loads(month, False)
    rows = [["Date", "Transaction Type", "Load No", "Customer", "Product/Service", "Route", "Amount"]]
    for load in loads:
        start = [f"{load.day:%m/%d/%Y}", "Invoice", load.number, load.customer]
        charges = [("Line Haul", load.linehaul), ("Fuel Surcharge", load.fuel)]
        rows += [[*start, name, load.lane.replace("-", " to "), f"{amount:,.2f}"] for name, amount in charges]
    return write_csv(rows), average_costs(loads, month)


def create_german_export(month):
    loads = create_loads(month, False)
    rows = [["Auftrag", "Ladedatum", "Von", "Nach", "Kunde", "Fracht", "Dieselzuschlag"]]
    for load in loads:
        amounts = [f"{amount:.2f}".replace(".", ",") for amount in (load.linehaul, load.fuel)]
        rows.append([load.number, f"{load.day:%d.%m.%Y}", *load.lane.split("-"), "Müller AG", *amounts])
    return write_csv(rows, ";", "cp1252"), average_costs(loads, month)


def create_database_dump(month):
    loads = [load._replace(is_reefer=False, is_cancelled=False) for load in create_loads(month)]
    rows = [
        [load.number, f"{load.day} 08:30:00", *load.lane.split("-"), load.linehaul, load.fuel]
        for load in loads
    ]
    return write_csv(rows, "\t"), average_costs(loads, month)


def create_change_log(month):
    loads = create_loads(month, False)
    rows = [["load_id", "pickup_date", "lane", "all_in_rate", "revision", "updated_at"]]
    for load in loads:
        rates = [load.cost - 150, load.cost] if load.number % 3 == 0 else [load.cost]
        for revision, rate in enumerate(rates, 1):
            time = datetime.combine(load.day, datetime.min.time()) + timedelta(hours=7 * revision)
            rows.append(
                [f"L{load.number}", load.day, load.lane.replace("-", "|"), f"{rate:.2f}", revision, time]
            )
    return write_csv(rows), average_costs(loads, month)


def create_stop_list(month):
    loads = create_loads(month, False)
    rows = [["Shipment ID", "Stop Seq", "Stop Type", "Ship Date", "Lane", "Shipment Total"]]
    for load in loads:
        stops = ["Pickup", *["Drop"] * (1 + load.number % 3)]
        rows += [
            [load.number, index, stop, load.day, load.lane, load.cost] for index, stop in enumerate(stops, 1)
        ]
    return write_csv(rows), average_costs(loads, month)


def create_mileage_rates(month):
    rates = {lane: (2.05 + index / 20 + month / 100, 0.41) for index, lane in enumerate(MILES)}
    rows = [["Origin", "Destination", "Miles", "Rate/Mile", "FSC/Mile", "Minimum"]]
    rows += [
        [*lane.split("-"), MILES[lane], round(rate, 2), fuel, 650] for lane, (rate, fuel) in rates.items()
    ]
    costs = {
        lane: max(650, round(rate, 2) * MILES[lane]) + fuel * MILES[lane]
        for lane, (rate, fuel) in rates.items()
    }
    return create_workbook(rows), costs


def create_percentage_rates(month):
    rates = {lane: 400 + 2 * miles + month for lane, miles in MILES.items()}
    rows = [["Lane", "Base Rate", "Fuel %", "Effective", "Expires"]]
    rows += [[lane, rate, 0.215, date(2026, 10, 1), date(2027, 9, 30)] for lane, rate in rates.items()]
    formats = {f"C{row}": "0.0%" for row in range(2, len(rows) + 1)}
    return create_workbook(rows, **formats), {lane: rate * 1.215 for lane, rate in rates.items()}


def create_bid_workbook(month):
    rates = {lane: 450 + 2 * miles + 40 * month for lane, miles in MILES.items()}
    header = [
        [None, "Origin", None, "Destination", None, None],
        ["Bid #", "City", "State", "City", "State", "All-in"],
    ]
    sheets = {
        title: header
        + [
            [index, *(text for code in lane.split("-") for text in TOWNS[code][:2]), rate + premium]
            for index, (lane, rate) in enumerate(rates.items(), 1)
        ]
        for title, premium in (("Reefer", 300), ("Dry", 0))
    }
    return save_workbook(build_workbook(Instructions=[["Fill in the yellow cells"]], **sheets)), rates


def create_lane_summary(month):
    loads = create_loads(month, False)
    lanes = {
        lane: [load.cost for load in loads if load.lane == lane][: 1 + index % 3]
        for index, lane in enumerate(MILES)
    }
    rows = [["Lane", "Loads", "Revenue", "Loaded Miles"]]
    rows += [
        [lane, len(costs), f"{sum(costs):.2f}", len(costs) * MILES[lane]] for lane, costs in lanes.items()
    ]
    return write_csv(rows), {lane: mean(costs) for lane, costs in lanes.items()}


def create_broker_export(month):
    loads = [load._replace(is_reefer=False) for load in create_loads(month)]
    rows = [
        [
            "Load",
            "Delivery",
            "Pickup",
            "Picked Up",
            "Billable",
            "Customer Rate",
            "Carrier Rate",
            "Margin",
            "Notes",
        ]
    ]
    for load in loads:
        paid = round(load.cost * 0.86)
        rows.append(
            [
                *(f"BR-{load.number}", *(f"{town}, {state}" for town, state, _ in load.ends[::-1])),
                *(f"{load.day:%b %d, %Y}", "N" if load.is_cancelled else "Y", load.cost, paid),
                *(f"{load.cost - paid:.2f}", "call ahead" * (load.number % 7 == 0)),
            ]
        )
    return write_csv(rows, encoding="utf-8-sig"), average_costs(loads, month)
