"""An *instance* is a slot or a result run: steps that share one ID, one `Context` and one outbox.

`router` queues its frames, and `endpoint` gives them to its steps. A result run's steps are `price_agreement`
and `certification`. `results` and `certificate` define what it certifies.
"""
