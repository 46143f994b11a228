"""What every protocol layer uses: the host and step contracts, frames, certificates and timeouts."""
