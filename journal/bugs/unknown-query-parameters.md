# Unknown query parameters were ignored

**Found by** a model that tested the clients.

**Symptom.** `?shareable=true` returned the member's own costs, and `POST /v1/sessions?noise=0.1` a session without noise.

**Cause.** No query type forbade unknown fields.

**Fix.** Each route accepts only the parameters of its OpenAPI description.

**Cost.** A program that sends other parameters gets 400.

**Test.** `tests/node/test_request_order.py`.
