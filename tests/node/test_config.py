from pathlib import Path

import pytest

from peermean.api.config import NodeConfig, StandingSubmission, load_config, save_config
from peermean.errors import InvalidInputError

MINIMAL = 'key_file = "k"\nroster_directory = "r"\nstate_directory = "/s"\ntoken = "0123456789abcdef"\n'


def load_text(directory, text):
    (directory / "peermean.toml").write_text(text)
    return load_config(directory / "peermean.toml")


def test_paths_are_relative_to_the_file_and_the_api_defaults_to_loopback(tmp_path):
    config = load_text(tmp_path, MINIMAL)
    assert (config.key_file, config.state_directory) == (tmp_path / "k", Path("/s"))
    assert (config.listen_address, config.api_url) == (None, "http://127.0.0.1:7401")


def test_saved_file_is_private_and_loads_unchanged(tmp_path):
    config = NodeConfig(
        key_file=tmp_path / "key",
        roster_directory=tmp_path / "rosters",
        state_directory=tmp_path / "state",
        api_address="[::]:9000",
        token="t" * 16,
        standing_submissions=(StandingSubmission(topic="van", file=tmp_path / "{period}.csv"),),
    )
    save_config(config, tmp_path / "peermean.toml")
    assert load_config(tmp_path / "peermean.toml") == config
    assert (tmp_path / "peermean.toml").stat().st_mode & 0o777 == 0o600
    assert config.api_url == "http://[::1]:9000"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (MINIMAL + "colour = 1", "unknown field `colour`"),
        (MINIMAL + 'api_address = "nowhere"', "'nowhere' must have the form host:port"),
        (MINIMAL.replace("0123456789abcdef", "short"), "token"),
        (MINIMAL.replace('"k"', "3"), "key_file"),
        (MINIMAL + '[[recurring_sessions]]\nspec_file = "s"\nevery = "day"\nopen_hours = inf', "open_hours"),
        (
            MINIMAL + "".join(f'[[standing_submissions]]\ntopic = "van"\nfile = "{name}"\n' for name in "ab"),
            "two rules",
        ),
        ("key_file", "invalid configuration file"),
        (MINIMAL.replace('"k"', '"~no-such-user/k"'), "home directory.*key_file"),
        (MINIMAL.replace('"k"', r'"k\u0000"'), "key_file"),
        (MINIMAL + 'listen_address = "a..b:7400"', "invalid host name"),
        (MINIMAL.replace("abcdef", "abcdef "), "token must not end with a space"),
        (
            MINIMAL + '[[standing_submissions]]\ntopic = "van"\nfile = "a"\nread_options = { cost = "x" }',
            "unknown key 'cost'",
        ),
        pytest.param("a = " + "[" * 10_000, "invalid configuration file", id="nested"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(tmp_path, text)
