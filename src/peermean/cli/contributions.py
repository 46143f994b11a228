"""`peermean session contribution`: what the member's node put into a result."""

from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption, JsonOption, print_json, print_table
from peermean.cli.sessions import SessionArgument, print_limits, resolve_session_id
from peermean.client import Client

_COLUMN_TITLES = {
    "lane": "lane",
    "submitted_cost": "your cost",
    "band_min": "band from",
    "band_max": "band to",
    "cost": "contributed",
    "weight": "weight",
    "submitted_volume": "your volume",
    "volume_cap": "cap",
    "volume": "contributed volume",
}
_PROFIT_TITLES = {"submitted_cost": "your preferred price", "submitted_volume": "your volume * elasticity"}


def show_contribution(
    session: SessionArgument, config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False
) -> None:
    """Show what your node contributed to a result, and which values were limited. Confidential."""
    with Client.from_config(config_file) as client:
        report = client.get_contribution(resolve_session_id(client, session))
        is_profit = client.get_spec(report.id).needs_fleet
    if as_json:
        print_json(report)
        return
    if report.lanes:
        fields = [
            field
            for field in _COLUMN_TITLES
            if any(getattr(lane, field) is not None for lane in report.lanes)
        ]
        rows = ([getattr(lane, field) for field in fields] for lane in report.lanes)
        titles = _COLUMN_TITLES | (_PROFIT_TITLES if is_profit else {})
        print_table([titles[field] for field in fields], rows)
        print()
    print_limits(report.limits)
    if not report.limits:
        print("None of your values was limited.")
