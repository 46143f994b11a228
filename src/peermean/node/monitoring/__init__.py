"""What needs the attention of the operator: alerts, the offset of the clock, and slow members."""
