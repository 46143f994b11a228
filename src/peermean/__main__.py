"""Makes `python -m peermean` the same as the `peermean` command."""

from peermean.cli.main import main

main()
