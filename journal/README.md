# Journal

One entry per design decision or [bug](bugs/README.md): the problem, the options with their measurements, and the wrong guesses. An entry describes the code of its time; [docs/](../docs) describes today's.
A superseded entry names its replacement in its first line.

## Protocol

| Entry | Outcome | Superseded |
|---|---|---|
| [textbook](textbook.md) | Decaying masks with W-MSR are over 100% off and reveal every input, so they are only the baseline | |
| [roster](roster.md) | The aggregate BLS approval seeds the graph; a committee does if approvals are missing | |
| [shards](shards.md) | A shard is 8 neighborhoods with the least overlap; outbound-only members count as one holder | |
| [batches](batches.md) | Sessions that close together share one run of the protocol | In part |
| [chain](chain.md) | A proposer names each batch and the manifest commits it, so no session is opened twice | In part |
| [failed-openings](failed-openings.md) | Why a session that lost disks stall after its manifest stays delayed | |
| [cancellation](cancellation.md) | Consensus decides a cancellation; turnout is a sample on demand | In part |
| [agreement](agreement.md) | Two phases with locks instead of Simplex | In part |
| [omissions](omissions.md) | Neighbors object to needless omissions in every view | Yes |
| [privacy-rule](privacy-rule.md) | The mask graph needs `lambda_2 > F` | Yes |
| [absence-design](absence-design.md) | Degree 8 stays; ring masks and guests count members whose neighbors are absent | Yes |
| [dealing](dealing.md) | Shamir shares of whole vectors, 46 per member | Yes |
| [seed-dealing](seed-dealing.md) | Replicated shares of seeds, with 5 roles and 10 blocks | Yes |
| [late-bindings](late-bindings.md) | A slow member keeps its masks, so only the coordinator waits; a double ring covers a third absent | Yes |
| [guests](guests.md) | A blocked member deals again at distance 2, on spare masks, in any attempt | Yes |
| [mixing](mixing.md) | Quantized Laplacian consensus on the neighbor graph took 22 rounds | Yes |
| [blame](blame.md) | A replay of a few positions named the liar after a failed audit | Yes |
| [lane-opening](lane-opening.md) | The sum of the lane masks was flooded in stripes | Yes |
| [verified-mixing](verified-mixing.md) | Attested sums mix on a Hamming graph of replicated vertices, exactly and in two rounds | Yes |
| [dissemination](dissemination.md) | Broadcasts and votes use standing links instead of direct ones | In part |
| [clock](clock.md) | Timeouts follow measured round trips, instead of a clock that load suspends | |
| [rollback](rollback.md) | A counter at 5 neighbors exposes an old or empty disk | In part |
| [fencing](fencing.md) | The disk check fences earlier processes | In part |
| [mass-faults](mass-faults.md) | A retry reuses the failed slot's layout, and a restarted coordinator waits for the others | In part |
| [grace-period](grace-period.md) | The last attempt is repeated, for at most 30 s, if it misses a live member for the first time | Yes |
| [late-outage](late-outage.md) | An outage around the manifest makes a large batch wait; the coordinator retries if it sees one | Yes |
| [stale-inputs](stale-inputs.md) | Every change of an input raises that counter | In part |
| [substitute-witnesses](substitute-witnesses.md) | Other neighborhoods may witness a vote or a report, which tolerates 30% absent instead of 26% | |
| [range-proof](range-proof.md) | A Ligero variant with one response and stratified queries | |
| [batch-vector](batch-vector.md) | A batch's sessions share the rows of one proof | |
| [model-check](model-check.md) | The quorums of 36 and 45 are sound and minimal; 15 faults of the first sharded design, and 41 rules | |
| [sharing](sharing.md) | Verifiable packed sharing with X25519, one joint proof per batch, and fraud proofs | |
| [register](register.md) | Versions, promises and compact reports on the home shard | |
| [wire-format](wire-format.md) | An entry's frames, certificates, receipts and links, chosen by a replay; the goals that it predicts will be missed | |
| [holder-log](holder-log.md) | Holders keep the store, because a segment log gains too little | |
| [entry](entry.md) | From a submission to its acknowledgement in 9 hops, with bounds against floods | |
| [snapshots](snapshots.md) | Two parallel proposers certify a snapshot in 5 hops; one keyed fetch repairs shares | |
| [summation](summation.md) | The shards open, mix and unmask a manifest's sums in 7 hops | |
| [sharded-engine](sharded-engine.md) | Admission, the manifest and the owner's requests; first figures, and what is not built | |
| [two-designs](two-designs.md) | Sharing at submission replaced the dealing after the close: both compared, and the last commit with the old one | |
| [admission](admission.md) | A session is admitted once its topic has no unfinished one, or on request; the limit on open sessions | |
| [prekeys](prekeys.md) | Forward secrecy from signed holder keys that expire with a slot, and need no agreement | |
| [tunnels](tunnels.md) | Links between outbound-only members, and frames above 16 MiB | |
| [roster-proposals](roster-proposals.md) | Approvals of change sets, the board, the seed, roster format 2 and invitations | |
| [amendments](amendments.md) | Linked chains, summaries of the counted members, offline amendments, replaced keys and retirement | |
| [light-members](light-members.md) | Members without a node: gateways, what they verify, and their limits | |
| [lost-sessions](lost-sessions.md) | A session in which too many holders abstain is refused and announced again, once every member has confirmed that it has no result | |
| [slot-skips](slot-skips.md) | A chain whose voters have lost their disks skips to an unused slot, and renews the roster | |
| [forgotten-results](forgotten-results.md) | After a joint restore, honest nodes agree on a result that only a cheater has kept, but its copy still verifies | |
| [wide-witness-groups](wide-witness-groups.md) | A vote needs 6 neighbors or most members within two hops, so a joint start tolerates 22% absent at most sizes | |
| [indistinguishable-runs](indistinguishable-runs.md) | Which faults of copies and upgrades no rule removes, and which are trade-offs | |
| [interrupted-periods](interrupted-periods.md) | Unlocking the period of a session that an upgrade interrupted would reveal inputs | |
| [lost-shares](lost-shares.md) | A holder recovers a share from 36 others, under blindings | |
| [version-floors](version-floors.md) | Holders delete versions below a signed floor, instead of counting them for a lifetime | |
| [repeated-frames](repeated-frames.md) | A repeat waits for a receipt of the previous copy | |
| [protocol-versions](protocol-versions.md) | A policy setting selects a row of one table, and 90% of the nodes activate it | |
| [request-queue](request-queue.md) | A request is stored and driven until it commits; why a stale one cannot win, and why pacing stayed | |

## Statistics and privacy

| Entry | Outcome | Superseded |
|---|---|---|
| [vector-layout](vector-layout.md) | Exact sessions pack three counts per element, and split only wide lanes | |
| [trimmed-mean](trimmed-mean.md) | Rank statistics come from 13 buckets, opened only as needed | |
| [joint-prices](joint-prices.md) | Members contribute slopes on a grid, and agree on one solver result | |
| [withheld-constraints](withheld-constraints.md) | A withheld lane enters constraints at a substitute price | |
| [organizer-queries](organizer-queries.md) | A signed policy, and one range check per file, limit what an organizer learns | In part |
| [protected-sessions](protected-sessions.md) | Bands, caps and noise became the default | In part |
| [protection-tuning](protection-tuning.md) | A circular search located first bands | Yes |
| [one-pass](one-pass.md) | Knots beyond the band, winsorizing and a persistent factor answer every session in one pass | In part |
| [folding](folding.md) | Distant segments share fields, and a split lane keeps its grid so that liars cannot withhold it | |
| [exposure-budget](exposure-budget.md) | The same costs may go to 60 sessions a year, instead of one in 144 hours | |
| [wide-margins](wide-margins.md) | Attempts to narrow wide margins | |
| [histogram-means](histogram-means.md) | Bands stay for means, with a certain bound for two liars; a histogram is longer and shows exact counts | |
| [price-table](price-table.md) | Prices from a table of capped slopes, in one pass, and `price_margin`. It supersedes the bug entries on curve shapes | |
| [price-review](price-review.md) | A model-made check of the table and its margins on other markets | |
| [light-threshold](light-threshold.md) | A lane needs enough full members, because a quarter of the light members may collude; how many lanes that withholds | |
| [linked-costs](linked-costs.md) | Private costs that link a member's lanes take several passes, each an ordinary session | |
| [price-targets](price-targets.md) | The price targets that were still missed: one liar on split lanes, margins of linked lanes, weighted prices, and lost profit with liars | |
| [steering](steering.md) | Trims that depend only on the count bound one member's shift of a mean; unstable prices are withheld | |
| [open-leaks](open-leaks.md) | Failed attempts and arguments for the leaks that stay open | |
| [thin-lanes](thin-lanes.md) | More omissions and dummy contributors both fail to hide who serves a lane with 5 to 9 carriers | |
| [omitted-members](omitted-members.md) | The bounds for two liars allow for omitted members | |
| [price-check](price-check.md) | Rounding counts against a coordinator's prices, and the tolerances follow the prices | |
| [approved-terms](approved-terms.md) | Changed limits and markets read an input only after its owner has approved them | |
| [organizer-limits](organizer-limits.md) | Members limit an organizer's closes, series and terms | |
| [store-encryption](store-encryption.md) | A member's own costs are encrypted under its key file | |
| [linked-price-bound](linked-price-bound.md) | Why linked prices exceed their bound, and what the next outcome format must do | |

## Node and interfaces

| Entry | Outcome | Superseded |
|---|---|---|
| [transport](transport.md) | Mutual TLS 1.3 through memory BIOs on uvloop | |
| [silent-links](silent-links.md) | A silent link is replaced once a second one works; a second node with one key is refused | |
| [rate-limits](rate-limits.md) | One token bucket per peer, with backpressure | |
| [bounded-decoding](bounded-decoding.md) | The values in a peer's data are counted before decoding | |
| [node-runtime](node-runtime.md) | Shares are erased by overwriting their keys | In part |
| [store-damage](store-damage.md) | The log store keeps two copies of what peers cannot resupply | |
| [archive](archive.md) | Finished sessions move to two SQLite files, as differences from earlier periods | |
| [upgrade](upgrade.md) | Old outcome formats get separate verifiers; stored inputs migrate behind a barrier; an interrupted slot is never opened again; the fixtures of 0.5.0 | |
| [input-files](input-files.md) | The reader infers only what a file proves | |
| [file-layouts](file-layouts.md) | Charges, rates, hidden cells and further sheets are read correctly or refused | |
| [reports](reports.md) | Own costs go into a separate report, never into the result's export | |
| [dashboard](dashboard.md) | The node copies sessions, and searches and pages their list | |
| [frozen-formats](frozen-formats.md) | One package reads the released outcome formats, and imports no live formula | |
| [value-meanings](value-meanings.md) | An unknown type, status or unit is an error until the member declares its meaning | |
| [standing-files](standing-files.md) | A standing submission follows its file until the close | |
| [input-state](input-state.md) | What a member sees of a shared input: the counted version, standing submissions, turnout and locks | |
| [markets-and-periods](markets-and-periods.md) | The signed specification maps locations to markets; each node enforces the age of a period | |
| [alerts](alerts.md) | Alerts as derived conditions, the survey of the alliance, and what counts as absent or slow | |
| [request-order](request-order.md) | A request has an earliest and a latest start, and an unknown order gives 409 | |
| [standing-provenance](standing-provenance.md) | A standing rule submits only a file whose period and rows it knows | |
| [whole-file-accounting](whole-file-accounting.md) | Each part of a file is used, harmless, dismissed, or named in an error | |
| [second-meanings](second-meanings.md) | Which misread files have the same bytes as valid ones | |
| [confirmed-layouts](confirmed-layouts.md) | A member confirms a layout once, which makes the reader stricter about amounts | |
| [app](app.md) | One interface serves both kinds of member; the app's token, and light members in later passes | |
| [carrier-screens](carrier-screens.md) | The state of a request, the review of terms, the file's preview and the margin | |

## Speed

| Entry | Outcome | Superseded |
|---|---|---|
| [baseline](baseline.md) | The commits against which speed is compared | |
| [speed](speed.md) | Release 0.1.0 met its goals for CPU and bytes, but not for latency | In part |
| [speed-agreement](speed-agreement.md) | Attested certificates, and two edges per hop | Yes |
| [speed-contribution](speed-contribution.md) | Fewer calls and signature checks in the dealing | Yes |
| [speed-instance](speed-instance.md) | Frames, mostly probes, were a run's fixed cost | Yes |
| [speed-large-frames](speed-large-frames.md) | Streamed frames and an untrimmed heap avoid page faults | |
| [speed-lone-session](speed-lone-session.md) | A lone session's profile is flat; caches, shared writes and cycles saved a few percent each | In part |
| [speed-mixing](speed-mixing.md) | Values and links are prepared before the manifest, and hedges follow the other claims | Yes |
| [timeouts](timeouts.md) | One table has all timeouts, and equal waits share a name | |
| [speed-memory](speed-memory.md) | Freeing states early lowered the peak by a tenth | In part |
| [speed-realistic-burst](speed-realistic-burst.md) | One pass and fewer waits cut the realistic burst to a fifth; the roofline and the rejected designs | In part |
| [speed-runtime](speed-runtime.md) | Small gains in the frame path, the store and the garbage collector | |
| [speed-session](speed-session.md) | Page faults and small numpy calls cost more than the proof's arithmetic | |
| [speed-startup](speed-startup.md) | Six processes compile the kernels at a first start | |
| [speed-store](speed-store.md) | A log with reused extents replaced SQLite | In part |
| [speed-sharded](speed-sharded.md) | The first burst on the sharded engine: the summation's collapse, each fix's gain, and the roofline for 1,000 members | In part |
| [speed-earlier-figures](speed-earlier-figures.md) | The untuned sharded engine, and release 0.3.0 on 1,000 nodes | |
| [speed-many-machines](speed-many-machines.md) | The questions that one machine could not answer, and their runs on many | |
| [speed-close](speed-close.md) | From the close to the manifest: certificates to the coordinator, a backup collector, and timeouts under saturation | |
| [speed-summation](speed-summation.md) | Digests in place of most shares, polls at the freeze, a limit on summing slots, and announcements as deltas | |
| [speed-entry](speed-entry.md) | Why submissions got 503; issuer timeouts, one stored value per sharing, slow uplinks, the profile of 1,000 nodes, and why a lone entry cannot reach 190 ms | |
| [speed-fan-out](speed-fan-out.md) | A node with hundreds of links: shared TLS buffers, standing links, replies without pings, and quiet rounds | |
| [speed-overload](speed-overload.md) | Why a series of sessions collapsed, the priority of entries under overload, the rate that holds, stopped issuers, and the slowest acknowledgements of a burst | In part |
| [roster-growth](roster-growth.md) | What grows with 10,000 members, 4,000 full members and a year of versions | |
| [sustained-load](sustained-load.md) | The backlog at 3 sessions a second no longer grows, but p99 is 43 s instead of 20 | In part |
| [where-the-time-goes](where-the-time-goes.md) | The phases, the tail and the limit on 1,000 nodes, and the ratios to release 0.5.0 | |
| [speed-request](speed-request.md) | The CPU time of a request, an announcement, a layout and a proof | |
| [speed-holder](speed-holder.md) | What an entry costs its 128 holders, and why signatures bound a lone entry | |
| [fingerprint-root](fingerprint-root.md) | A batch's holders get a Merkle root instead of the binding fingerprints | |
| [speed-hops](speed-hops.md) | The cost of a frame and a commit; deferred commits | |
| [store-parity](store-parity.md) | A parity instead of a second copy of shares; compaction | |
| [speed-admission-slots](speed-admission-slots.md) | Pauses between admission slots | |
| [speed-joint-close](speed-joint-close.md) | One signature for the closes of a burst | |
| [speed-vote-sums](speed-vote-sums.md) | Relays add up the votes; why both rounds of votes remain | |
| [speed-standby-proposers](speed-standby-proposers.md) | Absent snapshot proposers cost no timeout | |
| [speed-bundles](speed-bundles.md) | Sessions are summed as a few vectors, by replicas that are known to run | |
| [overload](overload.md) | Slowing down under overload, with the curve of completed against offered load | |
| [queue-bounds](queue-bounds.md) | The bound of each queue, table and resend of the transport and the delivery | |
| [link-benchmark](link-benchmark.md) | An uplink per member on one machine, with real TCP | |
| [office-close](office-close.md) | Where the close's time goes on office links, and what stands between it and 3 s | |
| [lane-mask-dealers](lane-mask-dealers.md) | Each session's lane masks come from another group, with timeouts from the first dealing | |
| [upload-scheduler](upload-scheduler.md) | Shares start a few at a time, and control frames pass them | |
| [uplinks](uplinks.md) | Windows per gateway, turns at the issuer, and waits from the observed upload rate | |

## Tests and reviews

| Entry | Outcome | Superseded |
|---|---|---|
| [fault-testing](fault-testing.md) | One history checker serves the simulator and real processes | |
| [incidents](incidents.md) | Faults that start at a store write find the double result of release 0.2.0 | |
| [cheaters](cheaters.md) | Each strategy subclasses the production steps, and its test observes the attack | Yes |
| [disabled-checks](disabled-checks.md) | A tool lists the checks that no test needs | |
| [restructuring](restructuring.md) | Shared collectors, one owner of period locks, a test of the import layers, and why `protocol/` stays above 16,000 lines | |
| [acceptance](acceptance.md) | An outside client confirmed the documented interface | |
| [protected-acceptance](protected-acceptance.md) | A contribution is reproduced from the outcome, the key and the submission | In part |
| [promise-check](promise-check.md) | The promises were checked under faults: on up to 1,000 nodes, with both engines | In part |
| [suspected-bugs](suspected-bugs.md) | Verdicts on faults that were seen once or only read | |
| [security-review](security-review.md) | A model reviewed the proof, the dealing and the agreement | In part |
| [batch-security-review](batch-security-review.md) | A model reviewed seed dealings, batches and guests | Yes |
| [protection-review](protection-review.md) | A model attacked the organizer's limits and protected sessions | In part |
| [sharded-review](sharded-review.md) | A model attacked the sharing, the register and the entry: no wrong sum, and eight faults | |
| [sharded-sweep](sharded-sweep.md) | A model-made fault sweep of the sharded engine | |
| [operation-review](operation-review.md) | A model used locations, tokens, backups and alerts as a member would: five kinds of row matched a wrong lane | |
| [engine-review](engine-review.md) | A model reviewed the sharded engine and its ported tests: five faults, the stated regressions, and the fault load | |
| [power-loss](power-loss.md) | Six real power losses of all 16 nodes lost no acknowledged input | |
| [light-review](light-review.md) | A model attacked the light members' policies, gateways and threshold; every fault is fixed | |
| [roster-review](roster-review.md) | A model attacked proofs, seeds, the board and older chains; an expelled organizer can still announce in a retired one | |
| [recovery-review](recovery-review.md) | A model attacked lost sessions, copied keys, light members and rolling exports: 8 fixed faults, and an open one | |
| [speed-review](speed-review.md) | A model attacked the speed changes: a repeated nonce, three overloads and skipped honest coordinators, but no wrong sum | |
| [profit-review](profit-review.md) | A model attacked the profit sessions, and measured the price bounds on unused seeds and with lying light members | |
| [release-review](release-review.md) | A model-made review of the last changes of 0.5.0: three fixed faults, closes without the certificate flood, and the changed tests | |
| [sharded-cheaters](sharded-cheaters.md) | Each strategy against the sharded engine, its defense and its delay; what `observations` may name | |
| [bug-hunt-after-0.5.0](bug-hunt-after-0.5.0.md) | Models tested 0.5.0 and its first fixes: 22 new faults, and a gap in every group of fixes | |
| [second-bug-hunt](second-bug-hunt.md) | Finds in the faster code, and in the fixes that followed | |
| [recovery-sweep](recovery-sweep.md) | The fault sweep draws backups, moves, restores and amendments | |
| [simulated-year](simulated-year.md) | A year of roster changes in the simulator | |
| [second-reading-after-0.5.0](second-reading-after-0.5.0.md) | Model-made verdicts on whether the changed tests are as strict | |
| [speed-review-after-0.5.0](speed-review-after-0.5.0.md) | A model attacked the later speed changes: an organizer could block announcements, but no wrong sum | |
| [open-inputs-after-0.5.0](open-inputs-after-0.5.0.md) | Attempts at the remaining doubled, revived and lost inputs | |
| [third-bug-hunt](third-bug-hunt.md) | Finds before release 0.6.0, and in the fixes that followed | |
| [release-0.6.0-full-size](release-0.6.0-full-size.md) | The promises on 1,000 nodes, with moves, a partition and a power loss after a close | |
| [confirmed-layouts-review](confirmed-layouts-review.md) | 145 model-made exports, the rules that replaced word lists, and what still passes unasked | |
| [request-queue-review](request-queue-review.md) | A model-made review of the queue: six bugs, most from rules that relied on a 20 s window | |
| [app-review](app-review.md) | A model-made review: a tab that outlives the app, concurrent queries, and an offline start | |
| [office-links-review](office-links-review.md) | A model-made review of the measured timeouts, the lane-mask dealers and the issuers' turns | |
| [second-reading-after-0.6.0](second-reading-after-0.6.0.md) | Which changed tests of release 0.6.0 are as strict | |
| [review-upgrades-and-organizer-limits](review-upgrades-and-organizer-limits.md) | A model-made review of rolling upgrades, `min_open_hours` and the encrypted store | |
