"""The price that minimizes the sum of convex curves, given as Python functions or as points in a file."""

from functools import partial

from local_alliance import announce_session, finish_session, format_price, start_alliance

SESSION = {
    "topic": "dry-van",
    "period": "2027-01",
    "objective": {"type": "curve", "max_slope": 50},
    "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}],
}


def compute_cost(preferred_price, price):
    """A low price loses margin, and a high price loses loads."""
    return preferred_price**2 / price + price


with start_alliance() as clients:
    session_id = announce_session(clients, SESSION)
    curves = [partial(compute_cost, 1600 + 50 * index) for index in range(len(clients))]
    for client, curve in zip(clients[1:], curves[1:], strict=True):
        client.submit_curves(session_id, {"CHI-ATL": curve})
    points = "".join(f"CHI-ATL,{price},{curves[0](price):.4f}\n" for price in range(400, 6001, 100))
    clients[0].submit_file(session_id, f"lane,price,cost\n{points}".encode())
    lane = finish_session(clients, session_id)["CHI-ATL"]

print(format_price(lane))
print(f"pooled minimum {min(range(400, 6001), key=lambda price: sum(curve(price) for curve in curves))}")
