"""What a node does unattended: recurring sessions, standing submissions and webhooks."""
