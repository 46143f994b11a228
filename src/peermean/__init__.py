"""Private, attack-resistant averages and joint prices on a peer-to-peer network."""
