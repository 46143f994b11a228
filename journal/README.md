# Journal

One entry per design decision or [bug](#bugs): the problem, the options with their measurements, and the wrong guesses. An entry describes the code of its time; [docs/](../docs) describes today's.
A superseded entry names its replacement in its first line.

## Protocol

| Entry | Outcome | Superseded |
|---|---|---|
| [textbook](textbook.md) | Decaying masks with W-MSR are over 100% off and reveal every input, so they are only the baseline | |
| [roster](roster.md) | The aggregate BLS approval seeds the graph; a committee does if approvals are missing | |
| [batches](batches.md) | Sessions that close together share one run of the protocol | In part |
| [chain](chain.md) | A proposer names each batch and the manifest commits it, so no session is opened twice | |
| [cancellation](cancellation.md) | Consensus decides a cancellation; turnout is a sample on demand | In part |
| [agreement](agreement.md) | Two phases with locks instead of Simplex | |
| [omissions](omissions.md) | Neighbors object to needless omissions in every view | |
| [privacy-rule](privacy-rule.md) | The mask graph needs `lambda_2 > F` | In part |
| [absence-design](absence-design.md) | Degree 8 stays; ring masks and guests count members whose neighbors are absent | |
| [dealing](dealing.md) | Shamir shares of whole vectors, 46 per member | Yes |
| [seed-dealing](seed-dealing.md) | Replicated shares of seeds, with 5 roles and 10 blocks | In part |
| [late-bindings](late-bindings.md) | A slow member keeps its masks, so only the coordinator waits; a double ring covers a third absent | In part |
| [guests](guests.md) | A blocked member deals again at distance 2, on spare masks, in any attempt | |
| [mixing](mixing.md) | Quantized Laplacian consensus on the neighbor graph took 22 rounds | Yes |
| [blame](blame.md) | A replay of a few positions named the liar after a failed audit | Yes |
| [lane-opening](lane-opening.md) | The sum of the lane masks was flooded in stripes | Yes |
| [verified-mixing](verified-mixing.md) | Attested sums mix on a Hamming graph of replicated vertices, exactly and in two rounds | |
| [dissemination](dissemination.md) | Broadcasts and votes use standing links instead of direct ones | In part |
| [clock](clock.md) | Timeouts follow measured round trips, instead of a clock that load suspends | |
| [rollback](rollback.md) | A counter at 5 neighbors exposes an old or empty disk | In part |
| [fencing](fencing.md) | The disk check fences earlier processes; a start of everybody keeps its limit of 15% absent | |
| [mass-faults](mass-faults.md) | A retry reuses the failed slot's layout, and a restarted coordinator waits for the others | |
| [grace-period](grace-period.md) | The last attempt is repeated, for at most 30 s, if it misses a live member for the first time | |
| [late-outage](late-outage.md) | An outage around the manifest makes a large batch wait; the coordinator retries if it sees one | |
| [stale-inputs](stale-inputs.md) | Every change of an input raises that counter | |
| [substitute-witnesses](substitute-witnesses.md) | Two other neighborhoods may witness a vote, which tolerates 33% absent instead of 26% | |
| [range-proof](range-proof.md) | A Ligero variant with one response and stratified queries | |
| [batch-vector](batch-vector.md) | A batch's sessions share the rows of one proof | |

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
| [upgrade](upgrade.md) | Old outcome formats get separate verifiers and pinned fixtures | |
| [input-files](input-files.md) | The reader infers only what a file proves | |
| [file-layouts](file-layouts.md) | Charges, rates, hidden cells and further sheets are read correctly or refused | |
| [reports](reports.md) | Own costs go into a separate report, never into the result's export | |
| [dashboard](dashboard.md) | The node copies sessions, and searches and pages their list | |

## Speed

| Entry | Outcome | Superseded |
|---|---|---|
| [baseline](baseline.md) | The commits against which speed is compared | |
| [speed](speed.md) | Release 0.1.0 met its goals for CPU and bytes, but not for latency | In part |
| [speed-agreement](speed-agreement.md) | Attested certificates, and two edges per hop | In part |
| [speed-contribution](speed-contribution.md) | Fewer calls and signature checks in the dealing | In part |
| [speed-instance](speed-instance.md) | Frames, mostly probes, were a run's fixed cost | In part |
| [speed-large-frames](speed-large-frames.md) | Streamed frames and an untrimmed heap avoid page faults | |
| [speed-lone-session](speed-lone-session.md) | A lone session's profile is flat; caches, shared writes and cycles saved a few percent each | |
| [speed-mixing](speed-mixing.md) | Values and links are prepared before the manifest, and hedges follow the other claims | |
| [timeouts](timeouts.md) | One table has all timeouts, and equal waits share a name | |
| [speed-memory](speed-memory.md) | Freeing states early lowered the peak by a tenth | In part |
| [speed-realistic-burst](speed-realistic-burst.md) | One pass and fewer waits cut the realistic burst to a fifth; the roofline and the rejected designs | |
| [speed-runtime](speed-runtime.md) | Small gains in the frame path, the store and the garbage collector | |
| [speed-session](speed-session.md) | Page faults and small numpy calls cost more than the proof's arithmetic | |
| [speed-startup](speed-startup.md) | Six processes compile the kernels at a first start | |
| [speed-store](speed-store.md) | A log with reused extents replaced SQLite | In part |
| [sustained-load](sustained-load.md) | The backlog at 3 sessions a second no longer grows, but p99 is 43 s instead of 20 | |

## Tests and reviews

| Entry | Outcome | Superseded |
|---|---|---|
| [fault-testing](fault-testing.md) | One history checker serves the simulator and real processes | |
| [incidents](incidents.md) | Faults that start at a store write find the double result of release 0.2.0 | |
| [cheaters](cheaters.md) | Each strategy subclasses the production steps, and its test observes the attack | In part |
| [disabled-checks](disabled-checks.md) | A tool lists the checks that no test needs | |
| [restructuring](restructuring.md) | Shared fetchers and collectors, and a test of the import layers | |
| [acceptance](acceptance.md) | An outside client confirmed the documented interface | |
| [protected-acceptance](protected-acceptance.md) | A contribution is reproduced from the outcome, the key and the submission | In part |
| [promise-check](promise-check.md) | The promises were checked under faults on 1,000 nodes | |
| [suspected-bugs](suspected-bugs.md) | Verdicts on faults that were seen once or only read | |
| [security-review](security-review.md) | A model reviewed the proof, the dealing and the agreement | |
| [batch-security-review](batch-security-review.md) | A model reviewed seed dealings, batches and guests | |
| [protection-review](protection-review.md) | A model attacked the organizer's limits and protected sessions | In part |

## Bugs

| Entry | Symptom |
|---|---|
| [abandoned-announcement](bug-abandoned-announcement.md) | An announcement took effect after its client had left |
| [accumulated-witness-losses](bug-accumulated-witness-losses.md) | An intact member discarded its inputs after three neighbors had lost their disks |
| [altered-export-verifies](bug-altered-export-verifies.md) | `verify --result` accepted exports that show other figures |
| [altered-first-roster](bug-altered-first-roster.md) | A changed digit in a later member's first roster file isolates its node |
| [ambiguous-cells](bug-ambiguous-cells.md) | Empty filter cells, placeholders and mixed dates gave wrong values |
| [announcement-after-unschedule](bug-announcement-after-unschedule.md) | A topic was announced after its schedule was deleted |
| [announcement-blocks-automation](bug-announcement-blocks-automation.md) | A scheduled announcement held up standing submissions |
| [announcement-form-sends-other-settings](bug-announcement-form-sends-other-settings.md) | The announcement form sent other settings than it showed |
| [announcement-resends](bug-announcement-resends.md) | Announcements were resent until they filled a slow uplink |
| [backup-skips-archive-check](bug-backup-skips-archive-check.md) | `node backup` succeeded with a damaged or missing archive |
| [bisection-over-exports](bug-bisection-over-exports.md) | An organizer bisected a cost over fresh exports |
| [busy-uplink-excluded](bug-busy-uplink-excluded.md) | One batch's upload excluded members from the next |
| [cancellation-at-deadline](bug-cancellation-at-deadline.md) | A cancellation at `closes_at` delayed another organizer's session |
| [cancellation-in-minority](bug-cancellation-in-minority.md) | An acknowledged cancellation lost after a partition |
| [cancelled-session-returned](bug-cancelled-session-returned.md) | An announcement right after a cancellation returned the cancelled session |
| [catalog-publishes-costs](bug-catalog-publishes-costs.md) | An organizer's own costs were published as attributes |
| [catalog-rows](bug-catalog-rows.md) | Catalogs lost lanes, and announced hidden ranges and totals |
| [certificate-replay](bug-certificate-replay.md) | A replayed refusal certificate stopped a decided batch |
| [charge-hides-unit](bug-charge-hides-unit.md) | A row's charge word hid its unit |
| [checker-concurrent-band](bug-checker-concurrent-band.md) | The checker ignored concurrent histories as the origin of a band |
| [checker-ignores-substitutes](bug-checker-ignores-substitutes.md) | The fault checker reported a right price as wrong |
| [client-casts-arrays](bug-client-casts-arrays.md) | The Python client changed the arrays of a submission |
| [client-waits](bug-client-waits.md) | Waits failed at a restart, and ignored their timeout |
| [clock-error-makes-session-late](bug-clock-error-makes-session-late.md) | A temporary clock error blocked inputs for good |
| [cluster-foreign-health](bug-cluster-foreign-health.md) | `cluster up` reported dead nodes as ready |
| [coarse-grid](bug-coarse-grid.md) | A wide range biased the first means of a large catalog |
| [concurrent-histories](bug-concurrent-histories.md) | Of two sessions that closed together, one left no history |
| [conflict-before-verdict](bug-conflict-before-verdict.md) | A node answered 409 before it knew the answer |
| [convex-points-rejected](bug-convex-points-rejected.md) | Convex points with many decimals were rejected |
| [coordinator-omits-members](bug-coordinator-omits-members.md) | A cheating coordinator can omit live members (open) |
| [corner-reveals-member](bug-corner-reveals-member.md) | The corner fields of curves revealed a member's lanes and costs |
| [correction-awaits-silent-neighbor](bug-correction-awaits-silent-neighbor.md) | One paused neighbor made a timely correction miss the close |
| [cost-function-rounding](bug-cost-function-rounding.md) | A cost function with rounding errors was submitted as 0 |
| [curve-points-as-text](bug-curve-points-as-text.md) | Curve points given as strings were sorted as text |
| [curve-price-rounding](bug-curve-price-rounding.md) | A price from curves was rounding noise |
| [curve-subtraction](bug-curve-subtraction.md) | Subtraction revealed the minimizer of a curve |
| [cyclic-couplings](bug-cyclic-couplings.md) | A cycle among couplings left another constraint unapplied |
| [damaged-archive-prevents-backup](bug-damaged-archive-prevents-backup.md) | One damaged archive file made every backup fail |
| [damaged-backup-header](bug-damaged-backup-header.md) | One flipped bit in a backup discarded all submissions |
| [damaged-history-pointer](bug-damaged-history-pointer.md) | A damaged pointer to a topic's newest history raised an error at each maintenance |
| [damaged-roster-undoes-amendments](bug-damaged-roster-undoes-amendments.md) | A damaged roster file undid amendments |
| [damaged-session-row](bug-damaged-session-row.md) | A flipped bit in the session table dropped a period from reports |
| [dashboard-closes-other-session](bug-dashboard-closes-other-session.md) | A late page change sent Close to another session |
| [dashboard-history-of-old-session](bug-dashboard-history-of-old-session.md) | An old session showed the history of other periods |
| [dashboard-misreports-submission](bug-dashboard-misreports-submission.md) | The dashboard confirmed a withdrawn or unsent file, or hid a rejection |
| [dashboard-withdrawal-retry](bug-dashboard-withdrawal-retry.md) | An unconfirmed withdrawal could not be retried in the dashboard |
| [discarded-input-locks-period](bug-discarded-input-locks-period.md) | An input that a restore had discarded kept its period locked |
| [disk-check-timeout](bug-disk-check-timeout.md) | A timeout of the disk check stopped the chain for good |
| [distant-corner](bug-distant-corner.md) | A price from curves ignored a corner far from the minimizer |
| [doctor-full-disk](bug-doctor-full-disk.md) | `doctor` crashed on a full disk |
| [doctor-outbound-neighbors](bug-doctor-outbound-neighbors.md) | `doctor` counted outbound-only neighbors that were down |
| [earlier-attempt-reveals-input](bug-earlier-attempt-reveals-input.md) | An attempt without one neighbor reveals the input to the other seven |
| [early-close-of-new-topic](bug-early-close-of-new-topic.md) | An organizer closed a new topic after five inputs |
| [early-installer-standing](bug-early-installer-standing.md) | An early installer made no standing submissions |
| [early-refusal](bug-early-refusal.md) | A session was refused before its 60 s, or with enough inputs |
| [early-rotation-excluded](bug-early-rotation-excluded.md) | A member that installed its rotation first was excluded |
| [endorsed-session-lacks-witnesses](bug-endorsed-session-lacks-witnesses.md) | A confirmed late session did not readmit removed members |
| [endorsement-not-stored](bug-endorsement-not-stored.md) | A restart forgot an organizer's confirmation of a session |
| [exact-center](bug-exact-center.md) | One liar in an exact period got the next period withheld |
| [expelled-organizer](bug-expelled-organizer.md) | An expelled organizer kept collecting inputs |
| [exposure-near-an-anchor](bug-exposure-near-an-anchor.md) | One or two files renewed the exposure budget |
| [exposure-of-moving-costs](bug-exposure-of-moving-costs.md) | The exposure budget rejected honest, moving costs |
| [exposure-reset](bug-exposure-reset.md) | Corrections reset the exposure budget |
| [failed-job-commits-half](bug-failed-job-commits-half.md) | A job that raised committed its first half |
| [fast-clock-ends-min-period](bug-fast-clock-ends-min-period.md) | One request under a fast clock ended `min_period_hours` |
| [fast-clock-erases-exposure](bug-fast-clock-erases-exposure.md) | A clock that was briefly a year fast erased exposure charges |
| [feasibility-check-blocks-nodes](bug-feasibility-check-blocks-nodes.md) | Validating constraints blocked every node |
| [fetch-earlier-timeout](bug-fetch-earlier-timeout.md) | `fetch-earlier` timed out with many versions and an offline neighbor |
| [fetched-copies-hide-own-sessions](bug-fetched-copies-hide-own-sessions.md) | `fetch-earlier` without an own roster file hid the member's sessions |
| [fetched-legacy-history-rank](bug-fetched-legacy-history-rank.md) | After a lost disk, a late result displaced a later version's history of 0.3.0 |
| [fetched-roster-approvals](bug-fetched-roster-approvals.md) | `fetch-earlier` did not verify the approvals of later rosters |
| [fetched-rosters-gap](bug-fetched-rosters-gap.md) | `fetch-earlier --rosters` wrote a chain with gaps |
| [forced-grid](bug-forced-grid.md) | A changed range forces a grid (open) |
| [fork-hides-session](bug-fork-hides-session.md) | Forks hid a counted session from a member with an empty disk |
| [forks-stall-other-organizers](bug-forks-stall-other-organizers.md) | Forks stalled the sessions of other organizers |
| [fresh-files-as-repeats](bug-fresh-files-as-repeats.md) | Small exact sessions rejected fresh files as repeats |
| [fresh-noise-between-knots](bug-fresh-noise-between-knots.md) | Fresh noise was below its minimum between two steps |
| [fresh-noise-floor](bug-fresh-noise-floor.md) | Fresh noise was below its minimum on a grid |
| [full-disk-prevents-start](bug-full-disk-prevents-start.md) | On a full disk, a node with an archive could neither start nor be backed up |
| [gaps-in-partial-read-checks](bug-gaps-in-partial-read-checks.md) | The checks for partial reads missed some files, and rejected valid ones |
| [grace-period-exceptions](bug-grace-period-exceptions.md) | Members were excluded within their grace period |
| [grace-wait-doubles-view-timeout](bug-grace-wait-doubles-view-timeout.md) | A wait for absent members lengthened the view timeout for other sessions |
| [guessed-file-meanings](bug-guessed-file-meanings.md) | The checks for partial reads guessed wrongly in both directions |
| [guest-check-omits-holders](bug-guest-check-omits-holders.md) | The guest check omitted holders after an amendment added an address |
| [half-opened-session-waits](bug-half-opened-session-waits.md) | A session that an upgrade interrupted waits for a member that never returns |
| [half-written-standing-file](bug-half-written-standing-file.md) | A standing submission took a half-written file |
| [help-states-wrong-grace](bug-help-states-wrong-grace.md) | `session create --help` stated a default grace period of 1.2 s |
| [history-of-missing-version](bug-history-of-missing-version.md) | Archived results of a version that does not run broke a topic's history |
| [history-summary-digest](bug-history-summary-digest.md) | No digest covered a history's summary |
| [honest-coordinator-observed](bug-honest-coordinator-observed.md) | `observations` blamed an honest coordinator |
| [honest-proposer-blamed](bug-honest-proposer-blamed.md) | An honest proposer was blamed for two compositions |
| [identical-empty-replies](bug-identical-empty-replies.md) | Three empty replies let a member be counted twice |
| [implied-statistic-not-offered](bug-implied-statistic-not-offered.md) | A published mean or median was said not to be published |
| [incomplete-backup-succeeds](bug-incomplete-backup-succeeds.md) | `node backup` exited with 0 although its copy lacked a value |
| [incomplete-witnesses](bug-incomplete-witnesses.md) | Every roster version inherited a witness's old loss |
| [influence-exceeded](bug-influence-exceeded.md) | One member changed figures by more than their influence |
| [influence-omits-tier](bug-influence-omits-tier.md) | The influence on a weighted figure omitted a change of the cap |
| [interrupted-repair-forgets-losses](bug-interrupted-repair-forgets-losses.md) | A kill at the end of an archive repair lost the list of lost outcomes |
| [invalid-configuration](bug-invalid-configuration.md) | Invalid configurations crashed the node or were accepted |
| [isolated-member-excluded](bug-isolated-member-excluded.md) | A live member with 4 absent neighbors was excluded |
| [joint-restore](bug-joint-restore.md) | A joint restore revived withdrawn inputs |
| [joint-start-absence](bug-joint-start-absence.md) | After a joint start, only 15% may be absent |
| [killed-solver](bug-killed-solver.md) | A killed solver looked like a problem that is too hard |
| [lane-shares-fill-uplink](bug-lane-shares-fill-uplink.md) | The third batch of a burst excluded live members on supported uplinks |
| [large-document-blocks-organizer](bug-large-document-blocks-organizer.md) | The largest session document blocked its organizer for 5 s |
| [late-row-replaces-stored-rows](bug-late-row-replaces-stored-rows.md) | One late row replaces a waiting rule's stored rows (open) |
| [late-session-without-quorum](bug-late-session-without-quorum.md) | A session announced just before a removal never ended |
| [later-history-for-removed-member](bug-later-history-for-removed-member.md) | An expelled member read the means of a later result |
| [liar-steers-curve-price](bug-liar-steers-curve-price.md) | One liar moved a price from curves to the range's end |
| [linked-curve-prices](bug-linked-curve-prices.md) | A tight budget gave linked prices from curves that were 36% off |
| [live-version1-store](bug-live-version1-store.md) | The upgrade discarded the input of a live store of 0.1.0 |
| [lone-shape](bug-lone-shape.md) | The sums show the lanes of the only member with an unusual shape |
| [loose-price-checker](bug-loose-price-checker.md) | The checker accepted a wrong price with a penalty |
| [loss-unreported-without-verdict](bug-loss-unreported-without-verdict.md) | A restore went unreported after three neighbors were suspended |
| [lost-disks-stop-chain](bug-lost-disks-stop-chain.md) | Disks lost at over 3/8 of the members stop the chain |
| [lost-earlier-result](bug-lost-earlier-result.md) | A damaged result from `fetch-earlier` was never fetched again |
| [lost-newest-roster](bug-lost-newest-roster.md) | A member that had lost its state and the newest roster was counted twice |
| [low-turnout-freezes-history](bug-low-turnout-freezes-history.md) | Sessions with a quarter to half of the members never updated the history |
| [malformed-document-memory](bug-malformed-document-memory.md) | A malformed announcement took 30 times its size in memory |
| [margin-after-fall](bug-margin-after-fall.md) | `margin` missed high outliers after a fall of the market |
| [margin-misses-tail](bug-margin-misses-tail.md) | `margin` missed costs far beyond the highest knot |
| [margin-omits-noise-bias](bug-margin-omits-noise-bias.md) | `margin` omitted the bias of cut noise |
| [membership-check-timeout](bug-membership-check-timeout.md) | A timeout made a member with a replaced key look new |
| [min-period-after-amendment](bug-min-period-after-amendment.md) | A new `min_period_hours` ignored earlier contributions |
| [min-period-equals-interval](bug-min-period-equals-interval.md) | `min_period_hours` equal to a topic's interval rejected the next period |
| [misreported-limits](bug-misreported-limits.md) | The contribution report misstated limited values |
| [missing-cell-values](bug-missing-cell-values.md) | Missing results and dashes counted as 0, and merged costs twice |
| [named-dates-unsorted](bug-named-dates-unsorted.md) | Periods such as `15 Jan 2027` were sorted by arrival |
| [negative-range](bug-negative-range.md) | A negative `min` made small costs noise |
| [nested-roster-file](bug-nested-roster-file.md) | Deeply nested JSON in `rosters/` stopped the node |
| [new-checks-reject-ordinary-files](bug-new-checks-reject-ordinary-files.md) | Stricter checks rejected ordinary files, and missed some variants |
| [new-member-needs-five-neighbors](bug-new-member-needs-five-neighbors.md) | A member that had joined later answered 503 with four neighbors down |
| [new-neighbors-hide-period](bug-new-neighbors-hide-period.md) | After the alliance had grown, a member with a replaced key was counted twice |
| [no-forward-secrecy](bug-no-forward-secrecy.md) | A key file that leaked later decrypted recorded shares |
| [nonconvex-curve](bug-nonconvex-curve.md) | A curve that is not convex was accepted |
| [obsolete-solves](bug-obsolete-solves.md) | Solves of finished sessions delayed later prices |
| [old-contribution-reports](bug-old-contribution-reports.md) | Old contribution reports answered 503 for good |
| [old-outcome-bytes](bug-old-outcome-bytes.md) | A stored outcome of 0.3.0 was served with a further byte |
| [old-session-rejects-resubmission](bug-old-session-rejects-resubmission.md) | After a lost disk, an open session of 0.1.0 rejected the resubmission |
| [older-legacy-history](bug-older-legacy-history.md) | After a lost disk, an older history of 0.3.0 outranked a newer one |
| [open-date-range](bug-open-date-range.md) | One end of a date range read other periods' loads |
| [outbound-only-guest-excluded](bug-outbound-only-guest-excluded.md) | An outbound-only member with 4 absent neighbors was excluded |
| [outbound-only-neighbors](bug-outbound-only-neighbors.md) | Two outbound-only members became neighbors |
| [outbound-only-poll](bug-outbound-only-poll.md) | An outbound-only organizer could not end a session that an upgrade had interrupted |
| [outcome-resends](bug-outcome-resends.md) | A returning member received each missed outcome many times |
| [overlapping-pauses-excluded](bug-overlapping-pauses-excluded.md) | Pauses in turn excluded a member, although each was shorter than the grace period |
| [overlapping-withdrawals](bug-overlapping-withdrawals.md) | A withdrawal was acknowledged while a second one kept its period locked |
| [oversized-announcement](bug-oversized-announcement.md) | An announcement above 16 MiB blocked its organizer |
| [oversized-batch](bug-oversized-batch.md) | Small sessions formed a batch that could not be dealt |
| [oversized-outcome](bug-oversized-outcome.md) | An outcome above 16 MiB could never be fetched |
| [own-clock-closes-session](bug-own-clock-closes-session.md) | A wrong clock closed a session for good |
| [own-guest-entry](bug-own-guest-entry.md) | A guest discarded the input that it had just contributed |
| [own-session-blocks-replaced-key](bug-own-session-blocks-replaced-key.md) | An organizer with a replaced key was blocked by its own session |
| [pages-with-fetched-copies](bug-pages-with-fetched-copies.md) | The session list's pages never ended while an own roster file was missing |
| [parallel-announcements](bug-parallel-announcements.md) | Parallel large announcements excluded their organizer |
| [parallel-downloads](bug-parallel-downloads.md) | Parallel downloads took 2 GB and excluded the node's member |
| [partial-opening-reveals-input](bug-partial-opening-reveals-input.md) | Opening one session of a batch revealed an input to another |
| [parts-of-loads-and-sheets](bug-parts-of-loads-and-sheets.md) | Parts of a load, a curve or a sheet were lost or counted twice |
| [pause-exceeds-worker-limit](bug-pause-exceeds-worker-limit.md) | A pause of the node made a valid file or announcement too large |
| [period-compared-with-itself](bug-period-compared-with-itself.md) | A period that ran twice was compared with itself |
| [period-lock-across-versions](bug-period-lock-across-versions.md) | A member was counted twice after an amendment and a lost disk |
| [period-order-after-lost-disk](bug-period-order-after-lost-disk.md) | Periods without a date were misordered after a lost disk |
| [period-queries-standing-file](bug-period-queries-standing-file.md) | An organizer queried a standing file through the period |
| [persistent-noise-amendment](bug-persistent-noise-amendment.md) | An amendment revealed the persistent factor |
| [previous-node-counted-again](bug-previous-node-counted-again.md) | A replaced key's previous node can be counted for a period that its new node has submitted to |
| [price-tolerance](bug-price-tolerance.md) | `price_tolerance` omitted the winsorizing |
| [price-withheld-near-range-end](bug-price-withheld-near-range-end.md) | Ordinary curves near an end of the range lost their price |
| [privacy-rule-omits-live-members](bug-privacy-rule-omits-live-members.md) | The privacy rule omitted the same live members from every session |
| [proposed-range-excludes-default-price](bug-proposed-range-excludes-default-price.md) | `propose-ranges` wrote a document that `create` rejects |
| [prover-memory-test](bug-prover-memory-test.md) | The prover's memory test failed now and then |
| [provisional-band-subtraction](bug-provisional-band-subtraction.md) | A provisional band omitted too many costs, and still revealed too much |
| [range-check-not-durable](bug-range-check-not-durable.md) | After a kill, a rejected file was rejected again under other ranges |
| [ranges-of-another-column](bug-ranges-of-another-column.md) | Another topic's ranges decided how a file's rows were read |
| [rate-per-loaded-mile](bug-rate-per-loaded-mile.md) | A rate per loaded mile counted as a flat amount |
| [read-error-deletes-submissions](bug-read-error-deletes-submissions.md) | One failed read of the archive deleted all submissions |
| [read-errors-look-like-damage](bug-read-errors-look-like-damage.md) | Sporadic read errors made an intact archive look damaged |
| [reading-without-ranges](bug-reading-without-ranges.md) | Standing submissions and files seen before were read without ranges |
| [reads-prevent-archive-repair](bug-reads-prevent-archive-repair.md) | Reads restarted the node in a loop, and prevented the archive's repair |
| [reason-beside-benchmark](bug-reason-beside-benchmark.md) | A report called a published benchmark withheld |
| [recurring-after-amendment](bug-recurring-after-amendment.md) | A recurring period was announced twice |
| [rejected-announcement](bug-rejected-announcement.md) | An announcement that peers rejected blocked its organizer |
| [rejected-combinations](bug-rejected-combinations.md) | Two unusable combinations of statistics were accepted |
| [released-prices-no-substitutes](bug-released-prices-no-substitutes.md) | A price of 0.2.0 was no substitute |
| [released-workbook-rejected](bug-released-workbook-rejected.md) | `verify --result` rejected the workbook of a protected result of 0.2.0 |
| [removed-holders-lock-period](bug-removed-holders-lock-period.md) | A period stayed locked after its organizer and two more holders were expelled |
| [removed-member-misses-outcome](bug-removed-member-misses-outcome.md) | A removed member never got its last outcome |
| [removed-member-rotated-keys](bug-removed-member-rotated-keys.md) | A removed member refused its neighbors' new keys |
| [renamed-lanes](bug-renamed-lanes.md) | Renamed lanes evaded the exposure budget |
| [repeated-document](bug-repeated-document.md) | The same document opened a second session, or got 400 |
| [repeated-unschedule](bug-repeated-unschedule.md) | A resent `unschedule` answered 404, and the schedule returned |
| [repeats-after-lost-disk](bug-repeats-after-lost-disk.md) | Repeats go unrecognized after a lost disk (open) |
| [replaced-key-counted-twice](bug-replaced-key-counted-twice.md) | A member with a replaced key was counted twice |
| [replaced-key-open-session](bug-replaced-key-open-session.md) | A member was counted twice while its replaced key was being installed |
| [replaced-key-readmitted](bug-replaced-key-readmitted.md) | A replaced key was admitted again |
| [replaced-key-undoes-withdrawal](bug-replaced-key-undoes-withdrawal.md) | The standing rule of a member with a replaced key undid its withdrawal |
| [replaced-organizer-key](bug-replaced-organizer-key.md) | An organizer with a replaced key cannot close or cancel its earlier sessions |
| [replaced-parent-blocks-start](bug-replaced-parent-blocks-start.md) | Nodes did not start with a decision that 0.3.0 had stored |
| [resend-during-adoption](bug-resend-during-adoption.md) | A resent announcement opened a second session during an adoption |
| [resent-announcement-after-amendment](bug-resent-announcement-after-amendment.md) | An announcement resent after an amendment opened a second session |
| [restart-gives-final-error](bug-restart-gives-final-error.md) | A read error made a valid announcement answer 413 |
| [restore-erases-fresh-records](bug-restore-erases-fresh-records.md) | A restored node erased its neighbors' fresh records |
| [restore-in-superseded-version](bug-restore-in-superseded-version.md) | A restore during a roster change went unreported |
| [restore-shows-withdrawn-input](bug-restore-shows-withdrawn-input.md) | After a restore, a finished session showed a withdrawn input |
| [restored-withdrawal](bug-restored-withdrawal.md) | A restored node acknowledged the withdrawal of a counted input |
| [results-after-departures](bug-results-after-departures.md) | After a lost disk, the results of a version whose neighbors had left stayed missing |
| [retries-never-lengthen-timeouts](bug-retries-never-lengthen-timeouts.md) | Retries never lengthened the timeouts |
| [roster-chain-repair](bug-roster-chain-repair.md) | `roster install` could not replace a lost or damaged version |
| [roster-file-time](bug-roster-file-time.md) | An old modification time of a roster file made open sessions late |
| [roster-gap-hides-sessions](bug-roster-gap-hides-sessions.md) | A damaged roster file hid the sessions of earlier versions |
| [roster-read-error](bug-roster-read-error.md) | A read error or a broken link in `rosters/` hid versions for good |
| [rosters-refused-after-rotation](bug-rosters-refused-after-rotation.md) | After a rotation, version 1 could not be installed again |
| [rotation-answers-403](bug-rotation-answers-403.md) | An announcement answered 403 during its organizer's key rotation |
| [rotation-during-close](bug-rotation-during-close.md) | A key rotation can exclude its running member from a session that closes meanwhile |
| [rotation-with-suspension](bug-rotation-with-suspension.md) | A rotation and a suspension in one amendment cut the member off |
| [running-copies](bug-running-copies.md) | A running copy of a node can count a withdrawn input, and a clone can vote twice |
| [running-session-reads-open](bug-running-session-reads-open.md) | A running session reads `open` after a crash (open) |
| [saved-options](bug-saved-options.md) | Saved options read the wrong column, period or rows |
| [schedule-of-version1-session](bug-schedule-of-version1-session.md) | A schedule of a session of 0.1.0 announced sessions that took no input |
| [second-period-cap](bug-second-period-cap.md) | The second period's cap is too low (open) |
| [second-session-after-upgrade](bug-second-session-after-upgrade.md) | The second open session of a small price topic was refused after the upgrade |
| [session-conflicts-with-itself](bug-session-conflicts-with-itself.md) | A status said that a session conflicts with itself |
| [session-late-after-rotation](bug-session-late-after-rotation.md) | After its organizer's key rotation, a session rejected members that fetched it anew |
| [session-without-quorum](bug-session-without-quorum.md) | A session without a quorum kept its period locked |
| [shared-spec-file-and-small-volume](bug-shared-spec-file-and-small-volume.md) | A recurring rule hid another, and a small volume rejected a standing file |
| [single-seed-accuracy-tests](bug-single-seed-accuracy-tests.md) | Accuracy tests of 0.3.0 depended on their seed |
| [skipped-slot-withholds-input](bug-skipped-slot-withholds-input.md) | A member that skipped a slot withheld an acknowledged input |
| [slope-outside-range](bug-slope-outside-range.md) | A slope outside the range got a curve rejected |
| [slow-backfill](bug-slow-backfill.md) | Old results arrived slowly after a cancellation |
| [slow-member-excluded](bug-slow-member-excluded.md) | Short timeouts excluded a member with a slow disk or a long round trip |
| [slow-price-solver](bug-slow-price-solver.md) | Joint prices never ended if the solver needed over 4 s |
| [sporadic-errors-lose-values](bug-sporadic-errors-lose-values.md) | Sporadic read errors at a start marked intact values as lost |
| [stale-upload](bug-stale-upload.md) | An upload that timed out replaced a later acknowledged write |
| [standing-after-lost-withdrawal](bug-standing-after-lost-withdrawal.md) | After a loss of state, a standing rule submitted a withdrawn period |
| [standing-after-withdrawal](bug-standing-after-withdrawal.md) | A withdrawal made the standing rule submit to a second session |
| [standing-period-in-progress](bug-standing-period-in-progress.md) | A standing submission had only the first rows of its period |
| [standing-retries](bug-standing-retries.md) | Standing submissions stalled or stopped retrying |
| [standing-status](bug-standing-status.md) | `node status` omitted what standing submissions had done |
| [standing-without-earlier-version](bug-standing-without-earlier-version.md) | A standing rule submitted a period that was withdrawn under a version that the node does not run |
| [status-regressions](bug-status-regressions.md) | `delayed` returned to `running`, and `finished_at` moved back |
| [stored-rows-after-a-restart](bug-stored-rows-after-a-restart.md) | A start from another working directory discarded a waiting rule's rows |
| [stored-rows-of-a-waiting-rule](bug-stored-rows-of-a-waiting-rule.md) | A waiting rule submitted stale rows, or none |
| [substitute-prices](bug-substitute-prices.md) | A range lost a substitute price, and another organizer's constraint set it |
| [subtotal-or-load](bug-subtotal-or-load.md) | Subtotals counted as loads, and loads were skipped as totals |
| [summed-volume-message](bug-summed-volume-message.md) | An error called a cost the sum of other rows, although only its volume was |
| [surcharge-as-load](bug-surcharge-as-load.md) | Surcharges and positive credits counted as loads |
| [suspended-member-late-session](bug-suspended-member-late-session.md) | A member that was suspended under 0.3.0 took late sessions as timely |
| [test-run-did-not-end](bug-test-run-did-not-end.md) | A test run had not ended after 210 s |
| [three-cheating-holders](bug-three-cheating-holders.md) | A cheater with three cheating neighbors shifts a sum |
| [tolerance-ignores-corners](bug-tolerance-ignores-corners.md) | `price_tolerance` missed the optimum of curves with corners |
| [transposed-matrix](bug-transposed-matrix.md) | A pivot table or a grouped header selected the wrong cost |
| [truncated-gzip](bug-truncated-gzip.md) | A truncated gzip body was acknowledged |
| [two-currencies](bug-two-currencies.md) | Two currencies were accepted in one file |
| [unbounded-deferred-histories](bug-unbounded-deferred-histories.md) | Deferred histories had no bound |
| [unbounded-open-hours](bug-unbounded-open-hours.md) | `open_hours = inf` crashed a running node |
| [unbounded-replies](bug-unbounded-replies.md) | 18 KB of requests retained 337 MB |
| [unchecked-second-column](bug-unchecked-second-column.md) | A typo in a file's second cost column is limited, not rejected |
| [unclosed-deadline-locks-period](bug-unclosed-deadline-locks-period.md) | A scheduled session with too few clocks locks its period for members without an input |
| [unconfirmed-role-backup](bug-unconfirmed-role-backup.md) | A batch waited for a counted member and its holders |
| [unconfirmed-withdrawal-frees-period](bug-unconfirmed-withdrawal-frees-period.md) | A period was freed before its input was ruled out |
| [undeliverable-announcement-readiness](bug-undeliverable-announcement-readiness.md) | One undeliverable announcement kept restarted nodes `starting` |
| [undetected-misreads](bug-undetected-misreads.md) | Decimal commas, unknown surcharges, stale results and mileage matrices were misread |
| [unfetched-session-answers-404](bug-unfetched-session-answers-404.md) | A close, cancellation or withdrawal answered 404 after a lost disk |
| [unfolded-band-subtraction](bug-unfolded-band-subtraction.md) | Subtraction gained more from medians and curves than promised |
| [unknown-query-parameters](bug-unknown-query-parameters.md) | Unknown query parameters were ignored |
| [unlimited-handshakes](bug-unlimited-handshakes.md) | Strangers' handshakes had no rate limit |
| [unread-rows](bug-unread-rows.md) | Rows on further sheets, above the header and between stray quotes vanished |
| [unread-second-copy](bug-unread-second-copy.md) | A read error in the log store never tried the second copy |
| [unreadable-curve-submission](bug-unreadable-curve-submission.md) | An acknowledged curve file stopped the chain |
| [unrecorded-first-submission](bug-unrecorded-first-submission.md) | A guest's replacement was acknowledged although its first submission counted |
| [unreplicated-organizer-requests](bug-unreplicated-organizer-requests.md) | A lost disk undid an acknowledged cancellation |
| [unrequested-mean](bug-unrequested-mean.md) | An unrequested mean looked withheld |
| [unserved-outcome-blocks-fetch](bug-unserved-outcome-blocks-fetch.md) | One outcome that no neighbor could serve blocked `fetch-earlier` |
| [unsettled-lock-gives-conflict](bug-unsettled-lock-gives-conflict.md) | Right after a lost disk, a session that did not count the member causes a 409 |
| [upgrade-drops-cancellation](bug-upgrade-drops-cancellation.md) | The upgrade from 0.2.0 dropped an acknowledged cancellation |
| [upgrade-forgets-recent-submissions](bug-upgrade-forgets-recent-submissions.md) | The upgrade from 0.2.0 forgot the contributions that `min_period_hours` counts |
| [valid-files-need-an-option](bug-valid-files-need-an-option.md) | Some valid files that 0.3.0 read need an option (open) |
| [valid-files-refused](bug-valid-files-refused.md) | Files in documented forms were refused |
| [version1-backup](bug-version1-backup.md) | A backup of 0.1.0 revived a corrected input at the upgrade |
| [version2-backup](bug-version2-backup.md) | A backup of 0.2.0 revived a withdrawn input at the upgrade |
| [view-timeout-hardly-grows](bug-view-timeout-hardly-grows.md) | The view timeout hardly grew |
| [waiting-standing-rule](bug-waiting-standing-rule.md) | A waiting standing rule counted as submitted, and lost its rows |
| [webhook-common-backoff](bug-webhook-common-backoff.md) | One rejected webhook event suppressed other events |
| [webhook-replays-old-sessions](bug-webhook-replays-old-sessions.md) | After downtime or a lost disk, webhooks got events of old sessions |
| [weight-rate-multiplied](bug-weight-rate-multiplied.md) | A rate per weight, pallet or hour was multiplied by miles |
| [withheld-prices-after-outage](bug-withheld-prices-after-outage.md) | Prices could be withheld although no solver had failed |
| [wrong-distance](bug-wrong-distance.md) | A rate was multiplied by the wrong distance, or added to an amount |
