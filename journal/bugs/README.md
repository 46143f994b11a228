# Bugs

| Entry | Symptom |
|---|---|
| [abandoned-announcement](abandoned-announcement.md) | An announcement took effect after its client had left |
| [absent-member-delays-recovery](absent-member-delays-recovery.md) | One absent member delayed the recovery from lost disks |
| [absent-member-misses-lost-session](absent-member-misses-lost-session.md) | A member that returned on an empty disk was not told of a lost session |
| [accumulated-witness-losses](accumulated-witness-losses.md) | An intact member discarded its inputs after three neighbors had lost their disks |
| [alert-lost-after-restart](alert-lost-after-restart.md) | An alert that ended with a restart was never posted again |
| [altered-export-verifies](altered-export-verifies.md) | `verify --result` accepted exports that show other figures |
| [altered-first-roster](altered-first-roster.md) | A changed digit in a later member's first roster file isolates its node |
| [ambiguous-cells](ambiguous-cells.md) | Empty filter cells, placeholders and mixed dates gave wrong values |
| [amendment-after-moves](amendment-after-moves.md) | An amendment after several moves stopped the chain |
| [announcement-after-unschedule](announcement-after-unschedule.md) | A topic was announced after its schedule was deleted |
| [announcement-blocks-automation](announcement-blocks-automation.md) | A scheduled announcement held up standing submissions |
| [announcement-form-sends-other-settings](announcement-form-sends-other-settings.md) | The announcement form sent other settings than it showed |
| [announcement-queries](announcement-queries.md) | An organizer read costs through `markets` and `miles`, and a typo counted as the range's end |
| [announcement-resends](announcement-resends.md) | Announcements were resent until they filled a slow uplink |
| [applied-variant-not-found](applied-variant-not-found.md) | A proposal was reported as void although its change had applied |
| [archived-proposals](archived-proposals.md) | Archiving removed pending proposals |
| [backup-skips-archive-check](backup-skips-archive-check.md) | `node backup` succeeded with a damaged or missing archive |
| [bisection-over-exports](bisection-over-exports.md) | An organizer bisected a cost over fresh exports |
| [blocked-standing-read](blocked-standing-read.md) | A blocked read of a standing file stopped the node |
| [board-allowance-blocks-quorum](board-allowance-blocks-quorum.md) | A quorum could not approve a proposal beyond the board's allowance |
| [busy-uplink-excluded](busy-uplink-excluded.md) | One batch's upload excluded members from the next |
| [cancellation-at-deadline](cancellation-at-deadline.md) | A cancellation at `closes_at` delayed another organizer's session |
| [cancellation-in-minority](cancellation-in-minority.md) | An acknowledged cancellation lost after a partition |
| [cancelled-cartel-withholds-lanes](cancelled-cartel-withholds-lanes.md) | Three liars withheld a sixth of a new topic's lanes |
| [cancelled-session-returned](cancelled-session-returned.md) | An announcement right after a cancellation returned the cancelled session |
| [cartels-gain-in-format-6](cartels-gain-in-format-6.md) | Format 6 doubled what three to five liars gain |
| [catalog-publishes-costs](catalog-publishes-costs.md) | An organizer's own costs were published as attributes |
| [catalog-rows](catalog-rows.md) | Catalogs lost lanes, and announced hidden ranges and totals |
| [certificate-replay](certificate-replay.md) | A replayed refusal certificate stopped a decided batch |
| [charge-hides-unit](charge-hides-unit.md) | A row's charge word hid its unit |
| [checker-caps-revisions](checker-caps-revisions.md) | The burst benchmark reported a right mean as wrong |
| [checker-concurrent-band](checker-concurrent-band.md) | The checker ignored concurrent histories as the origin of a band |
| [checker-ignores-substitutes](checker-ignores-substitutes.md) | The fault checker reported a right price as wrong |
| [chosen-histories](chosen-histories.md) | A coordinator chose a session's concurrent histories |
| [cited-loads](cited-loads.md) | A load counted although a footer or another sheet cancelled it |
| [cleared-read-option](cleared-read-option.md) | The Python client ignored a cleared option |
| [client-casts-arrays](client-casts-arrays.md) | The Python client changed the arrays of a submission |
| [client-waits](client-waits.md) | Waits failed at a restart, and ignored their timeout |
| [clock-error-makes-session-late](clock-error-makes-session-late.md) | A temporary clock error blocked inputs for good |
| [cluster-foreign-health](cluster-foreign-health.md) | `cluster up` reported dead nodes as ready |
| [coarse-grid](coarse-grid.md) | A wide range biased the first means of a large catalog |
| [concurrent-histories](concurrent-histories.md) | Of two sessions that closed together, one left no history |
| [conflict-before-verdict](conflict-before-verdict.md) | A node answered 409 before it knew the answer |
| [convex-points-rejected](convex-points-rejected.md) | Convex points with many decimals were rejected |
| [coordinator-omits-members](coordinator-omits-members.md) | A cheating coordinator could omit live members |
| [copied-public-keys](copied-public-keys.md) | A member could block a pending addition by rotating to one of its public keys |
| [corner-reveals-member](corner-reveals-member.md) | The corner fields of curves revealed a member's lanes and costs |
| [correction-awaits-silent-neighbor](correction-awaits-silent-neighbor.md) | One paused neighbor made a timely correction miss the close |
| [cost-function-rounding](cost-function-rounding.md) | A cost function with rounding errors was submitted as 0 |
| [costs-in-diagnostics](costs-in-diagnostics.md) | `doctor` and `node status` printed costs |
| [counted-member-cannot-connect](counted-member-cannot-connect.md) | A member whose input counted could not connect |
| [curve-points-as-text](curve-points-as-text.md) | Curve points given as strings were sorted as text |
| [curve-price-rounding](curve-price-rounding.md) | A price from curves was rounding noise |
| [curve-subtraction](curve-subtraction.md) | Subtraction revealed the minimizer of a curve |
| [cyclic-couplings](cyclic-couplings.md) | A cycle among couplings left another constraint unapplied |
| [damaged-archive-prevents-backup](damaged-archive-prevents-backup.md) | One damaged archive file made every backup fail |
| [damaged-backup-header](damaged-backup-header.md) | One flipped bit in a backup discarded all submissions |
| [damaged-history-pointer](damaged-history-pointer.md) | A damaged pointer to a topic's newest history raised an error at each maintenance |
| [damaged-log-discards-store](damaged-log-discards-store.md) | Damage to both copies of a log record discarded the whole store |
| [damaged-roster-undoes-amendments](damaged-roster-undoes-amendments.md) | A damaged roster file undid amendments |
| [damaged-session-row](damaged-session-row.md) | A flipped bit in the session table dropped a period from reports |
| [damaged-share-resets-store](damaged-share-resets-store.md) | One damaged byte in a share deleted a roster version's state |
| [dashboard-closes-other-session](dashboard-closes-other-session.md) | A late page change sent Close to another session |
| [dashboard-history-of-old-session](dashboard-history-of-old-session.md) | An old session showed the history of other periods |
| [dashboard-misreports-submission](dashboard-misreports-submission.md) | The dashboard confirmed a withdrawn or unsent file, or hid a rejection |
| [dashboard-outdated-outcomes](dashboard-outdated-outcomes.md) | The dashboard misstated what had become of a request |
| [dashboard-roles-and-labels](dashboard-roles-and-labels.md) | The dashboard offered what a token cannot use, and kept a finished withdrawal's button |
| [dashboard-withdrawal-retry](dashboard-withdrawal-retry.md) | An unconfirmed withdrawal could not be retried in the dashboard |
| [deadline-passes-before-refusal](deadline-passes-before-refusal.md) | A lost session was not announced again if its deadline passed before the refusal |
| [decision-before-announcement](decision-before-announcement.md) | A member with an empty disk accepted a second input to a period |
| [delay-beyond-period](delay-beyond-period.md) | A recurring session with a long delay was never announced |
| [departed-member-blocks-interrupted-session](departed-member-blocks-interrupted-session.md) | A departed member kept an interrupted session delayed for good |
| [discarded-input-locks-period](discarded-input-locks-period.md) | An input that a restore had discarded kept its period locked |
| [disk-check-timeout](disk-check-timeout.md) | A timeout of the disk check stopped the chain for good |
| [distant-corner](distant-corner.md) | A price from curves ignored a corner far from the minimizer |
| [distant-volumes](distant-volumes.md) | A weighted price showed whether the largest carriers were far from the center |
| [doctor-full-disk](doctor-full-disk.md) | `doctor` crashed on a full disk |
| [doctor-outbound-neighbors](doctor-outbound-neighbors.md) | `doctor` counted outbound-only neighbors that were down |
| [dropped-row-withholds-its-cluster](dropped-row-withholds-its-cluster.md) | One dropped constraint withheld every price of a large budget |
| [dropped-saved-options](dropped-saved-options.md) | A renamed column dropped a topic's saved options silently |
| [earlier-attempt-reveals-input](earlier-attempt-reveals-input.md) | An attempt without one neighbor reveals the input to the other seven |
| [earlier-request-overrides](earlier-request-overrides.md) | An earlier or interrupted request overrode a later withdrawal |
| [early-blinding-requests](early-blinding-requests.md) | Any holder could request blindings at any time |
| [early-close-of-new-topic](early-close-of-new-topic.md) | An organizer closed a new topic after five inputs |
| [early-installer-standing](early-installer-standing.md) | An early installer made no standing submissions |
| [early-proposal-dropped](early-proposal-dropped.md) | A returning node dropped the current proposal |
| [early-refusal](early-refusal.md) | A session was refused before its 60 s, or with enough inputs |
| [early-rotation-excluded](early-rotation-excluded.md) | A member that installed its rotation first was excluded |
| [emptied-disks-refuse-result](emptied-disks-refuse-result.md) | Disks that were emptied together refused an absent member's result |
| [endorsed-session-lacks-witnesses](endorsed-session-lacks-witnesses.md) | A confirmed late session did not readmit removed members |
| [endorsement-not-stored](endorsement-not-stored.md) | A restart forgot an organizer's confirmation of a session |
| [exact-center](exact-center.md) | One liar in an exact period got the next period withheld |
| [example-price-withheld-by-chance](example-price-withheld-by-chance.md) | An example's price was withheld by chance |
| [example-with-withheld-price](example-with-withheld-price.md) | An example crashed on a withheld price |
| [expelled-member-awaited-for-migration](expelled-member-awaited-for-migration.md) | A session of 0.4.0 waited 10 minutes for an expelled member |
| [expelled-member-counted](expelled-member-counted.md) | A cheating coordinator could count an expelled member |
| [expelled-member-supplies-result](expelled-member-supplies-result.md) | An expelled member and two cheaters could give a session two answers |
| [expelled-organizer](expelled-organizer.md) | An expelled organizer kept collecting inputs |
| [expelled-organizer-open-session](expelled-organizer-open-session.md) | A returning node kept an expelled organizer's session open for good |
| [expelled-organizer-retired-chain](expelled-organizer-retired-chain.md) | An expelled organizer could still add sessions to a retired chain |
| [exposure-near-an-anchor](exposure-near-an-anchor.md) | One or two files renewed the exposure budget |
| [exposure-of-moving-costs](exposure-of-moving-costs.md) | The exposure budget rejected honest, moving costs |
| [exposure-reset](exposure-reset.md) | Corrections reset the exposure budget |
| [expulsion-refuses-a-taken-outcome](expulsion-refuses-a-taken-outcome.md) | An expulsion could refuse an interrupted session whose outcome a remaining member had |
| [failed-job-commits-half](failed-job-commits-half.md) | A job that raised committed its first half |
| [failed-request-blocks-standing-rule](failed-request-blocks-standing-rule.md) | A failed manual request stopped the session's standing rule |
| [failed-submission-lifts-withdrawal](failed-submission-lifts-withdrawal.md) | A failed submission lifted the withdrawal from its period |
| [failed-withdrawal-stops-rule](failed-withdrawal-stops-rule.md) | A withdrawal that failed as "unchanged" still stopped a standing rule |
| [fast-clock-ends-min-period](fast-clock-ends-min-period.md) | One request under a fast clock ended `min_period_hours` |
| [fast-clock-erases-exposure](fast-clock-erases-exposure.md) | A clock that was briefly a year fast erased exposure charges |
| [feasibility-check-blocks-nodes](feasibility-check-blocks-nodes.md) | Validating constraints blocked every node |
| [fetch-earlier-timeout](fetch-earlier-timeout.md) | `fetch-earlier` timed out with many versions and an offline neighbor |
| [fetched-copies-hide-own-sessions](fetched-copies-hide-own-sessions.md) | `fetch-earlier` without an own roster file hid the member's sessions |
| [fetched-forgotten-result](fetched-forgotten-result.md) | `fetch-earlier` took a result that the others had refused |
| [fetched-legacy-history-rank](fetched-legacy-history-rank.md) | After a lost disk, a late result displaced a later version's history of 0.3.0 |
| [fetched-result-is-denied](fetched-result-is-denied.md) | A member confirmed that a session had no result, although it had fetched that result |
| [fetched-roster-approvals](fetched-roster-approvals.md) | `fetch-earlier` did not verify the approvals of later rosters |
| [fetched-rosters-gap](fetched-rosters-gap.md) | `fetch-earlier --rosters` wrote a chain with gaps |
| [few-light-members-no-liar](few-light-members-no-liar.md) | With up to 3 light members, a lane opened with 2 full members |
| [figures-that-stay-steerable](figures-that-stay-steerable.md) | Attempts at three open faults of the figures |
| [file-copy-takes-forgotten-result](file-copy-takes-forgotten-result.md) | A node on a file copy took a forgotten result from one cheater |
| [file-copy-without-alert](file-copy-without-alert.md) | A member restored from a file copy was not told of its void input |
| [first-mean-of-thin-lanes](first-mean-of-thin-lanes.md) | A first mean of 8 carriers had 40% more error than in 0.5.0 |
| [flat-curves-around-zero](flat-curves-around-zero.md) | One liar withheld the prices of costs around 0 |
| [forced-grid](forced-grid.md) | A changed range forces a grid (open) |
| [forged-linked-prices](forged-linked-prices.md) | A coordinator or a wide range moved linked prices |
| [forgotten-result-certificate](forgotten-result-certificate.md) | A cheater can hold a result certificate for a session that is refused as lost |
| [fork-hides-session](fork-hides-session.md) | Forks hid a counted session from a member with an empty disk |
| [forks-stall-other-organizers](forks-stall-other-organizers.md) | Forks stalled the sessions of other organizers |
| [former-neighbors-required](former-neighbors-required.md) | A node depended for good on the neighbors of earlier versions |
| [fresh-files-as-repeats](fresh-files-as-repeats.md) | Small exact sessions rejected fresh files as repeats |
| [fresh-noise-between-knots](fresh-noise-between-knots.md) | Fresh noise was below its minimum between two steps |
| [fresh-noise-floor](fresh-noise-floor.md) | Fresh noise was below its minimum on a grid |
| [full-disk-prevents-start](full-disk-prevents-start.md) | On a full disk, a node with an archive could neither start nor be backed up |
| [full-store-never-recovers](full-store-never-recovers.md) | A volume that shares had filled stayed full |
| [full-volume-after-stop](full-volume-after-stop.md) | A full volume stayed full if its node was stopped while the sessions ended |
| [gaps-after-joint-restores](gaps-after-joint-restores.md) | Smaller faults of the recovery from a joint restore |
| [gaps-in-partial-read-checks](gaps-in-partial-read-checks.md) | The checks for partial reads missed some files, and rejected valid ones |
| [grace-period-exceptions](grace-period-exceptions.md) | Members were excluded within their grace period |
| [grace-wait-doubles-view-timeout](grace-wait-doubles-view-timeout.md) | A wait for absent members lengthened the view timeout for other sessions |
| [guessed-file-meanings](guessed-file-meanings.md) | The checks for partial reads guessed wrongly in both directions |
| [guest-check-omits-holders](guest-check-omits-holders.md) | The guest check omitted holders after an amendment added an address |
| [half-opened-session-waits](half-opened-session-waits.md) | A session that an upgrade interrupted waits for a member that never returns |
| [half-written-standing-file](half-written-standing-file.md) | A standing submission took a half-written file |
| [help-states-wrong-grace](help-states-wrong-grace.md) | `session create --help` stated a default grace period of 1.2 s |
| [history-of-missing-version](history-of-missing-version.md) | Archived results of a version that does not run broke a topic's history |
| [history-request-flood](history-request-flood.md) | A returning node flooded its neighbors with history requests |
| [history-summary-digest](history-summary-digest.md) | No digest covered a history's summary |
| [holder-backup-passes-as-current](holder-backup-passes-as-current.md) | A holder's old backup passed as current if the holder stopped just after a write |
| [holder-copy-passes-reduced-check](holder-copy-passes-reduced-check.md) | A holder's old copy passed the reduced check |
| [honest-coordinator-observed](honest-coordinator-observed.md) | `observations` blamed an honest coordinator |
| [honest-proposer-blamed](honest-proposer-blamed.md) | An honest proposer was blamed for two compositions |
| [identical-empty-replies](identical-empty-replies.md) | Three empty replies let a member be counted twice |
| [ignored-attributes](ignored-attributes.md) | A removed column was published |
| [ignored-file-parts](ignored-file-parts.md) | Headings, captions, formats and other columns changed a cost without an error |
| [ignored-file-without-warning](ignored-file-without-warning.md) | A standing input of 0.4.0 ignored its corrected file without a warning |
| [implied-statistic-not-offered](implied-statistic-not-offered.md) | A published mean or median was said not to be published |
| [incomplete-backup-succeeds](incomplete-backup-succeeds.md) | `node backup` exited with 0 although its copy lacked a value |
| [incomplete-subgroup-check](incomplete-subgroup-check.md) | An allowed PyNaCl accepted fraud proofs against honest dealers |
| [incomplete-witnesses](incomplete-witnesses.md) | Every roster version inherited a witness's old loss |
| [influence-exceeded](influence-exceeded.md) | One member changed figures by more than their influence |
| [influence-omits-tier](influence-omits-tier.md) | The influence on a weighted figure omitted a change of the cap |
| [interrupted-repair-forgets-losses](interrupted-repair-forgets-losses.md) | A kill at the end of an archive repair lost the list of lost outcomes |
| [invalid-configuration](invalid-configuration.md) | Invalid configurations crashed the node or were accepted |
| [invalid-proposals-flooded](invalid-proposals-flooded.md) | A cheating coordinator had 30 MiB flooded in each of its views |
| [isolated-member-excluded](isolated-member-excluded.md) | A live member with 4 absent neighbors was excluded |
| [joint-restore](joint-restore.md) | A joint restore revived withdrawn inputs |
| [joint-restore-repeats-slots](joint-restore-repeats-slots.md) | A joint restore repeated slots, or stopped the chain |
| [joint-start-absence](joint-start-absence.md) | After a joint start, only 15% may be absent |
| [killed-backup-keeps-shares](killed-backup-keeps-shares.md) | A killed backup left a plaintext copy of the store |
| [killed-solver](killed-solver.md) | A killed solver looked like a problem that is too hard |
| [lane-shares-fill-uplink](lane-shares-fill-uplink.md) | The third batch of a burst excluded live members on supported uplinks |
| [large-document-blocks-organizer](large-document-blocks-organizer.md) | The largest session document blocked its organizer for 5 s |
| [late-announcement-refused](late-announcement-refused.md) | A late intact node's results were refused |
| [late-announcement-skips-barrier](late-announcement-skips-barrier.md) | A session that the old release announced during the upgrade omitted stored inputs |
| [late-backup-contradicts-refusal](late-backup-contradicts-refusal.md) | A backup that returned after a joint restore contradicted the refusal |
| [late-retries-deal-again](late-retries-deal-again.md) | Retries after a pause made no progress on slow uplinks |
| [late-row-replaces-stored-rows](late-row-replaces-stored-rows.md) | One late row replaced a waiting rule's stored rows |
| [late-session-without-quorum](late-session-without-quorum.md) | A session announced just before a removal never ended |
| [late-upgrade-omits-input](late-upgrade-omits-input.md) | A closed session omitted the input of a member that upgraded a minute late |
| [later-archive-hides-loss](later-archive-hides-loss.md) | A value from a later archive escaped the repeat check, or hid damage |
| [later-history-for-removed-member](later-history-for-removed-member.md) | An expelled member read the means of a later result |
| [liar-steers-curve-price](liar-steers-curve-price.md) | One liar moved a price from curves to the range's end |
| [light-answers-differ](light-answers-differ.md) | Answers about an input were false, or differed between a node and a light member |
| [light-copy-after-amendments](light-copy-after-amendments.md) | A restored light member went unnoticed once its gateways had changed |
| [light-false-first-version](light-false-first-version.md) | Two gateways could hide a session by claiming to be new |
| [light-forgotten-result](light-forgotten-result.md) | One gateway could give a light member the result of a refused session |
| [light-list-after-suspension](light-list-after-suspension.md) | A suspension hid a light member's earlier sessions |
| [light-list-needs-founders](light-list-needs-founders.md) | One absent founder stopped a light member's commands |
| [light-lock-after-joint-restore](light-lock-after-joint-restore.md) | A joint restore locked a light member out of a period |
| [light-request-to-finished-session](light-request-to-finished-session.md) | One `submit-many` made every later command of a light member crash |
| [light-session-list](light-session-list.md) | A light member's list omitted sessions, and misdated them |
| [light-sessions-after-growth](light-sessions-after-growth.md) | A light member lost its earlier sessions when the alliance grew |
| [light-version-mismatch](light-version-mismatch.md) | A light member was not told of another protocol version |
| [linked-curve-prices](linked-curve-prices.md) | A tight budget gave linked prices from curves that were 36% off |
| [linked-prices-steered](linked-prices-steered.md) | One member steered prices through a budget |
| [live-version1-store](live-version1-store.md) | The upgrade discarded the input of a live store of 0.1.0 |
| [lone-member-paces](lone-member-paces.md) | A member that alone was slow missed a manual close |
| [lone-shape](lone-shape.md) | The sums show the lanes of the only member with an unusual shape |
| [long-entry-restarts](long-entry-restarts.md) | An entry that took over 20 s never completed |
| [long-outages](long-outages.md) | A long outage used up the gossip quotas, and grew the outboxes |
| [loose-price-checker](loose-price-checker.md) | The checker accepted a wrong price with a penalty |
| [loss-unreported-without-verdict](loss-unreported-without-verdict.md) | A restore went unreported after three neighbors were suspended |
| [lost-disks-stall-prices](lost-disks-stall-prices.md) | Disks that were lost during a solve stalled the linked prices |
| [lost-disks-stop-chain](lost-disks-stop-chain.md) | Disks lost at over 3/8 of the members stop the chain |
| [lost-earlier-result](lost-earlier-result.md) | A damaged result from `fetch-earlier` was never fetched again |
| [lost-newest-roster](lost-newest-roster.md) | A member that had lost its state and the newest roster was counted twice |
| [lost-session-voids-manual-inputs](lost-session-voids-manual-inputs.md) | A lost session voided the manual inputs of intact members |
| [lost-session-without-notice](lost-session-without-notice.md) | A lost session voided inputs without notice |
| [lost-sqlite-lock](lost-sqlite-lock.md) | A backup deleted the live write-ahead log |
| [low-turnout-freezes-history](low-turnout-freezes-history.md) | Sessions with a quarter to half of the members never updated the history |
| [malformed-document-memory](malformed-document-memory.md) | A malformed announcement took 30 times its size in memory |
| [many-profit-sessions](many-profit-sessions.md) | Over 64 profit sessions overflowed two tables |
| [margin-after-fall](margin-after-fall.md) | `margin` missed high outliers after a fall of the market |
| [margin-after-volume-fall](margin-after-volume-fall.md) | The margin of a weighted price shrank after volumes fell |
| [margin-misses-cancelled-minority](margin-misses-cancelled-minority.md) | A first margin missed a minority that cancels |
| [margin-misses-tail](margin-misses-tail.md) | `margin` missed costs far beyond the highest knot |
| [margin-of-a-limited-heavy-carrier](margin-of-a-limited-heavy-carrier.md) | A weighted price's margin missed a distant carrier with a few times the volume |
| [margin-of-split-first-means](margin-of-split-first-means.md) | The margin of a first mean missed split markets |
| [margin-omits-noise-bias](margin-omits-noise-bias.md) | `margin` omitted the bias of cut noise |
| [margins-count-abstaining-holders](margins-count-abstaining-holders.md) | `alliance status` and `doctor` reported a write quorum that an open session lacked |
| [member-without-key-blocks-session](member-without-key-blocks-session.md) | A session waited for good for a member that had become light, or had a new key |
| [membership-check-timeout](membership-check-timeout.md) | A timeout made a member with a replaced key look new |
| [migrated-member-awaited-again](migrated-member-awaited-again.md) | A session waited 10 minutes for a member that had migrated |
| [min-period-after-amendment](min-period-after-amendment.md) | A new `min_period_hours` ignored earlier contributions |
| [min-period-equals-interval](min-period-equals-interval.md) | `min_period_hours` equal to a topic's interval rejected the next period |
| [misplaced-lane-masks](misplaced-lane-masks.md) | A false inventory got honest holders accused |
| [misreported-limits](misreported-limits.md) | The contribution report misstated limited values |
| [missed-renewal](missed-renewal.md) | An organizer that was cut off omitted a new light member |
| [missing-cell-values](missing-cell-values.md) | Missing results and dashes counted as 0, and merged costs twice |
| [moved-nodes-stall-opening](moved-nodes-stall-opening.md) | Moving nodes one at a time stalled a session for good |
| [named-dates-unsorted](named-dates-unsorted.md) | Periods such as `15 Jan 2027` were sorted by arrival |
| [negative-range](negative-range.md) | A negative `min` made small costs noise |
| [nested-roster-file](nested-roster-file.md) | Deeply nested JSON in `rosters/` stopped the node |
| [new-checks-reject-ordinary-files](new-checks-reject-ordinary-files.md) | Stricter checks rejected ordinary files, and missed some variants |
| [new-member-needs-five-neighbors](new-member-needs-five-neighbors.md) | A member that had joined later answered 503 with four neighbors down |
| [new-neighbors-hide-period](new-neighbors-hide-period.md) | After the alliance had grown, a member with a replaced key was counted twice |
| [no-forward-secrecy](no-forward-secrecy.md) | A key file that leaked later decrypted recorded shares |
| [node-drops-moved-key](node-drops-moved-key.md) | A promoted member's node dropped the earlier key, and changed the noise factor |
| [node-process-faults](node-process-faults.md) | Signals, read errors and idle connections stopped or starved a node |
| [noise-biases-penalty](noise-biases-penalty.md) | Noise biased a penalized price beyond its margin |
| [nonconvex-curve](nonconvex-curve.md) | A curve that is not convex was accepted |
| [obsolete-solves](obsolete-solves.md) | Solves of finished sessions delayed later prices |
| [offer-amplification](offer-amplification.md) | A late holder fetched each missing share six times |
| [old-contribution-reports](old-contribution-reports.md) | Old contribution reports answered 503 for good |
| [old-disk-without-state-loss](old-disk-without-state-loss.md) | An old disk that only the wide or substitute witnesses exposed showed no `state_loss` |
| [old-outcome-bytes](old-outcome-bytes.md) | A stored outcome of 0.3.0 was served with a further byte |
| [old-session-rejects-resubmission](old-session-rejects-resubmission.md) | After a lost disk, an open session of 0.1.0 rejected the resubmission |
| [older-legacy-history](older-legacy-history.md) | After a lost disk, an older history of 0.3.0 outranked a newer one |
| [omitted-outlier](omitted-outlier.md) | The bounds for two liars missed an omitted outlier |
| [open-date-range](open-date-range.md) | One end of a date range read other periods' loads |
| [open-session-prolongs-disk-check](open-session-prolongs-disk-check.md) | An open session keeps a node with a lost disk from withdrawing |
| [operator-errors-name-no-cause](operator-errors-name-no-cause.md) | Errors quoted a token, or named another cause |
| [operator-messages](operator-messages.md) | Commands omitted alerts and light members |
| [outbound-only-guest-excluded](outbound-only-guest-excluded.md) | An outbound-only member with 4 absent neighbors was excluded |
| [outbound-only-neighbors](outbound-only-neighbors.md) | Two outbound-only members became neighbors |
| [outbound-only-poll](outbound-only-poll.md) | An outbound-only organizer could not end a session that an upgrade had interrupted |
| [outcome-resends](outcome-resends.md) | A returning member received each missed outcome many times |
| [overlapping-pauses-excluded](overlapping-pauses-excluded.md) | Pauses in turn excluded a member, although each was shorter than the grace period |
| [overlapping-withdrawals](overlapping-withdrawals.md) | A withdrawal was acknowledged while a second one kept its period locked |
| [overloaded-retries](overloaded-retries.md) | Retries of an overloaded burst discard work (open) |
| [oversized-announcement](oversized-announcement.md) | An announcement above 16 MiB blocked its organizer |
| [oversized-batch](oversized-batch.md) | Small sessions formed a batch that could not be dealt |
| [oversized-outcome](oversized-outcome.md) | An outcome above 16 MiB could never be fetched |
| [oversized-proposal](oversized-proposal.md) | A proposal that no link can carry made engine jobs fail |
| [own-clock-closes-session](own-clock-closes-session.md) | A wrong clock closed a session for good |
| [own-guest-entry](own-guest-entry.md) | A guest discarded the input that it had just contributed |
| [own-session-blocks-replaced-key](own-session-blocks-replaced-key.md) | An organizer with a replaced key was blocked by its own session |
| [paced-submission](paced-submission.md) | A member that alone paces its entry misses an early manual close (open) |
| [pages-with-fetched-copies](pages-with-fetched-copies.md) | The session list's pages never ended while an own roster file was missing |
| [parallel-announcements](parallel-announcements.md) | Parallel large announcements excluded their organizer |
| [parallel-downloads](parallel-downloads.md) | Parallel downloads took 2 GB and excluded the node's member |
| [partial-opening-reveals-input](partial-opening-reveals-input.md) | Opening one session of a batch revealed an input to another |
| [parts-of-loads-and-sheets](parts-of-loads-and-sheets.md) | Parts of a load, a curve or a sheet were lost or counted twice |
| [pause-exceeds-worker-limit](pause-exceeds-worker-limit.md) | A pause of the node made a valid file or announcement too large |
| [pending-correction-not-resubmitted](pending-correction-not-resubmitted.md) | A pending correction kept a node from submitting to a lost session's replacement |
| [period-compared-with-itself](period-compared-with-itself.md) | A period that ran twice was compared with itself |
| [period-lock-across-versions](period-lock-across-versions.md) | A member was counted twice after an amendment and a lost disk |
| [period-order-after-lost-disk](period-order-after-lost-disk.md) | Periods without a date were misordered after a lost disk |
| [period-queries-standing-file](period-queries-standing-file.md) | An organizer queried a standing file through the period |
| [persistent-noise-amendment](persistent-noise-amendment.md) | An amendment revealed the persistent factor |
| [pivot-sums-and-expiry-forms](pivot-sums-and-expiry-forms.md) | Pivot sums, currencies in formats and expired rates were read silently |
| [previous-node-counted-again](previous-node-counted-again.md) | A replaced key's previous node could be counted for a period that its new node has submitted to |
| [price-tolerance](price-tolerance.md) | `price_tolerance` omitted the winsorizing |
| [price-withheld-near-range-end](price-withheld-near-range-end.md) | Ordinary curves near an end of the range lost their price |
| [privacy-rule-omits-live-members](privacy-rule-omits-live-members.md) | The privacy rule omitted the same live members from every session |
| [process-environment](process-environment.md) | A damaged kernel cache or a full log pipe stopped a node |
| [processor-without-adx](processor-without-adx.md) | SIGILL on processors without ADX |
| [profit-session-reports](profit-session-reports.md) | Profit sessions reported a wrong or no final state |
| [promoted-light-member](promoted-light-member.md) | A light member that became a full one could not change its earlier inputs |
| [proposed-range-excludes-default-price](proposed-range-excludes-default-price.md) | `propose-ranges` wrote a document that `create` rejects |
| [prover-memory-test](prover-memory-test.md) | The prover's memory test failed now and then |
| [provisional-band-subtraction](provisional-band-subtraction.md) | A provisional band omitted too many costs, and still revealed too much |
| [python-call-undoes-withdrawal](python-call-undoes-withdrawal.md) | A call of the Python client undid a later withdrawal |
| [range-check-not-durable](range-check-not-durable.md) | After a kill, a rejected file was rejected again under other ranges |
| [ranges-of-another-column](ranges-of-another-column.md) | Another topic's ranges decided how a file's rows were read |
| [rate-per-loaded-mile](rate-per-loaded-mile.md) | A rate per loaded mile counted as a flat amount |
| [read-error-deletes-submissions](read-error-deletes-submissions.md) | One failed read of the archive deleted all submissions |
| [read-errors-look-like-damage](read-errors-look-like-damage.md) | Sporadic read errors made an intact archive look damaged |
| [reading-without-ranges](reading-without-ranges.md) | Standing submissions and files seen before were read without ranges |
| [reads-prevent-archive-repair](reads-prevent-archive-repair.md) | Reads restarted the node in a loop, and prevented the archive's repair |
| [reason-beside-benchmark](reason-beside-benchmark.md) | A report called a published benchmark withheld |
| [recurring-after-amendment](recurring-after-amendment.md) | A recurring period was announced twice |
| [refused-descriptions](refused-descriptions.md) | Three checks against misreads refused ordinary files |
| [rejected-announcement](rejected-announcement.md) | An announcement that peers rejected blocked its organizer |
| [rejected-combinations](rejected-combinations.md) | Two unusable combinations of statistics were accepted |
| [rejected-roster-file](rejected-roster-file.md) | A roster file that lost to a proposal forked its node |
| [released-prices-no-substitutes](released-prices-no-substitutes.md) | A price of 0.2.0 was no substitute |
| [released-workbook-rejected](released-workbook-rejected.md) | `verify --result` rejected the workbook of a protected result of 0.2.0 |
| [removed-holders-lock-period](removed-holders-lock-period.md) | A period stayed locked after its organizer and two more holders were expelled |
| [removed-member-misses-outcome](removed-member-misses-outcome.md) | A removed member never got its last outcome |
| [removed-member-rotated-keys](removed-member-rotated-keys.md) | A removed member refused its neighbors' new keys |
| [renamed-lanes](renamed-lanes.md) | Renamed lanes evaded the exposure budget |
| [renewal-forks-roster](renewal-forks-roster.md) | The renewal took the number of a forgotten roster version |
| [renewal-test-depends-on-graph](renewal-test-depends-on-graph.md) | The test of a resubmission under a renewed roster failed on some graphs |
| [repeat-deals-again](repeat-deals-again.md) | A repeat dealt an input again although its entry was certified |
| [repeated-document](repeated-document.md) | The same document opened a second session, or got 400 |
| [repeated-join](repeated-join.md) | A repeated `join` ignored another listening address |
| [repeated-unschedule](repeated-unschedule.md) | A resent `unschedule` answered 404, and the schedule returned |
| [repeated-vetoed-change](repeated-vetoed-change.md) | A board could repeat a vetoed proposal |
| [repeats-after-lost-disk](repeats-after-lost-disk.md) | Repeats go unrecognized after a lost disk (open) |
| [replaced-key-admission](replaced-key-admission.md) | A replaced key could not request an older session's admission |
| [replaced-key-closes-session](replaced-key-closes-session.md) | An organizer's replaced key could still close or cancel its sessions |
| [replaced-key-connects](replaced-key-connects.md) | A replaced key still connected |
| [replaced-key-counted-twice](replaced-key-counted-twice.md) | A member with a replaced key was counted twice |
| [replaced-key-input-pending](replaced-key-input-pending.md) | After a restart, a replaced key's input stayed pending |
| [replaced-key-old-session](replaced-key-old-session.md) | A replaced key never reached a session that was over 32 versions old |
| [replaced-key-open-session](replaced-key-open-session.md) | A member was counted twice while its replaced key was being installed |
| [replaced-key-readmitted](replaced-key-readmitted.md) | A replaced key was admitted again |
| [replaced-key-undoes-withdrawal](replaced-key-undoes-withdrawal.md) | The standing rule of a member with a replaced key undid its withdrawal |
| [replaced-organizer-key](replaced-organizer-key.md) | An organizer with a replaced key could not close or cancel its earlier sessions |
| [replaced-parent-blocks-start](replaced-parent-blocks-start.md) | Nodes did not start with a decision that 0.3.0 had stored |
| [report-presumes-absence](report-presumes-absence.md) | The participation report called running members absent |
| [request-hangs-at-restart](request-hangs-at-restart.md) | A request that arrived at a restart got no answer |
| [request-order-gaps](request-order-gaps.md) | Five gaps in the new order of requests |
| [resend-during-adoption](resend-during-adoption.md) | A resent announcement opened a second session during an adoption |
| [resent-announcement-after-amendment](resent-announcement-after-amendment.md) | An announcement resent after an amendment opened a second session |
| [restart-gives-final-error](restart-gives-final-error.md) | A read error made a valid announcement answer 413 |
| [restart-repeats-upgrade-wait](restart-repeats-upgrade-wait.md) | Each restart began the wait for members of 0.4.0 again |
| [restore-erases-fresh-records](restore-erases-fresh-records.md) | A restored node erased its neighbors' fresh records |
| [restore-in-superseded-version](restore-in-superseded-version.md) | A restore during a roster change went unreported |
| [restore-shows-withdrawn-input](restore-shows-withdrawn-input.md) | After a restore, a finished session showed a withdrawn input |
| [restored-coordinator-named](restored-coordinator-named.md) | A coordinator that had lost its disk was named as a cheater |
| [restored-light-budget](restored-light-budget.md) | A restored light member exceeded its exposure budget |
| [restored-node-answers-passes](restored-node-answers-passes.md) | A restored node answered passes after a withdrawal |
| [restored-withdrawal](restored-withdrawal.md) | A restored node acknowledged the withdrawal of a counted input |
| [resubmission-of-an-earlier-request](resubmission-of-an-earlier-request.md) | A resubmission took the input of the last listed session, and not the last request |
| [resubmission-revives-withdrawal](resubmission-revives-withdrawal.md) | A resubmission revived a withdrawn input |
| [result-hides-withdrawal](result-hides-withdrawal.md) | A standing rule revived a withdrawal from a session with a result |
| [results-after-departures](results-after-departures.md) | After a lost disk, the results of a version whose neighbors had left stayed missing |
| [retries-never-lengthen-timeouts](retries-never-lengthen-timeouts.md) | Retries never lengthened the timeouts |
| [retries-use-up-budget](retries-use-up-budget.md) | Retries and frequent corrections locked a member out of a session |
| [reused-sequence-refused](reused-sequence-refused.md) | A result was refused after its sequence number had been reused |
| [reused-sequence-refuses-result](reused-sequence-refuses-result.md) | A second restore refused a result whose sequence number was reused |
| [roster-chain-repair](roster-chain-repair.md) | `roster install` could not replace a lost or damaged version |
| [roster-file-time](roster-file-time.md) | An old modification time of a roster file made open sessions late |
| [roster-gap-hides-sessions](roster-gap-hides-sessions.md) | A damaged roster file hid the sessions of earlier versions |
| [roster-read-error](roster-read-error.md) | A read error or a broken link in `rosters/` hid versions for good |
| [rosters-refused-after-rotation](rosters-refused-after-rotation.md) | After a rotation, version 1 could not be installed again |
| [rotated-organizer-lost-session](rotated-organizer-lost-session.md) | An organizer with a new key and a lost disk did not announce a lost session again |
| [rotation-answers-403](rotation-answers-403.md) | An announcement answered 403 during its organizer's key rotation |
| [rotation-during-close](rotation-during-close.md) | A key rotation could exclude its running member from a session that closes meanwhile |
| [rotation-with-suspension](rotation-with-suspension.md) | A rotation and a suspension in one amendment cut the member off |
| [round-trip-underestimate](round-trip-underestimate.md) | The round trip stayed at 0.1 s while queues held seconds |
| [rounded-function-minimizer](rounded-function-minimizer.md) | An exact session misplaced the minimizer of a rounded function |
| [running-copies](running-copies.md) | A running copy of a node can count a withdrawn input, and a clone can vote twice |
| [running-session-reads-open](running-session-reads-open.md) | A running session reads `open` after a crash (open) |
| [running-skipped-slot-is-refused](running-skipped-slot-is-refused.md) | The chain refused a session whose skipped slot was still running |
| [salvage-loses-repeat-filter](salvage-loses-repeat-filter.md) | A salvaged log lost the repeat filter for good |
| [salvage-starts-in-mid-log](salvage-starts-in-mid-log.md) | Salvage took a later log record for the snapshot |
| [saved-options](saved-options.md) | Saved options read the wrong column, period or rows |
| [schedule-of-version1-session](schedule-of-version1-session.md) | A schedule of a session of 0.1.0 announced sessions that took no input |
| [second-pass-not-announced](second-pass-not-announced.md) | A killed organizer never announced the second pass |
| [second-period-cap](second-period-cap.md) | The second period's cap was too low |
| [second-restore-refuses-result](second-restore-refuses-result.md) | A second restore refused a result that the first had recovered |
| [second-session-after-upgrade](second-session-after-upgrade.md) | The second open session of a small price topic was refused after the upgrade |
| [series-collapse](series-collapse.md) | An endless series of sessions collapsed |
| [session-conflicts-with-itself](session-conflicts-with-itself.md) | A status said that a session conflicts with itself |
| [session-late-after-rotation](session-late-after-rotation.md) | After its organizer's key rotation, a session rejected members that fetched it anew |
| [session-without-quorum](session-without-quorum.md) | A session without a quorum kept its period locked |
| [sharded-test-port](sharded-test-port.md) | Regressions that the released fault tests found in the sharded engine |
| [shared-spec-file-and-small-volume](shared-spec-file-and-small-volume.md) | A recurring rule hid another, and a small volume rejected a standing file |
| [shares-lost-after-manifest](shares-lost-after-manifest.md) | Disks that are lost after a manifest delay its session for good |
| [single-seed-accuracy-tests](single-seed-accuracy-tests.md) | Accuracy tests of 0.3.0 depended on their seed |
| [skipped-slot-withholds-input](skipped-slot-withholds-input.md) | A member that skipped a slot withheld an acknowledged input |
| [slope-outside-range](slope-outside-range.md) | A slope outside the range got a curve rejected |
| [slow-backfill](slow-backfill.md) | Old results arrived slowly after a cancellation |
| [slow-member-excluded](slow-member-excluded.md) | Short timeouts excluded a member with a slow disk or a long round trip |
| [slow-name-lookups](slow-name-lookups.md) | Unanswered name lookups blocked the dials to running members |
| [slow-price-solver](slow-price-solver.md) | Joint prices never ended if the solver needed over 4 s |
| [slow-uplink-retries](slow-uplink-retries.md) | Bursts on slow uplinks needed up to five calls |
| [snapshot-offers-saturate-uplinks](snapshot-offers-saturate-uplinks.md) | Repeated snapshot offers saturated the uplinks for good |
| [sole-holder-of-an-outcome](sole-holder-of-an-outcome.md) | A member was counted twice although a running node had the period's result |
| [solver-fails-on-accepted-sessions](solver-fails-on-accepted-sessions.md) | Accepted sessions ended as `solver_failed` |
| [split-market-steering](split-market-steering.md) | One member steered the mean of two groups |
| [sporadic-errors-lose-values](sporadic-errors-lose-values.md) | Sporadic read errors at a start marked intact values as lost |
| [stale-kernel-cache](stale-kernel-cache.md) | An upgraded node could run the previous release's kernels |
| [stale-upload](stale-upload.md) | An upload that timed out replaced a later acknowledged write |
| [standing-after-equal-manual-input](standing-after-equal-manual-input.md) | A rule overrode a manual submission in a replacing session |
| [standing-after-lost-withdrawal](standing-after-lost-withdrawal.md) | After a loss of state, a standing rule submitted a withdrawn period |
| [standing-after-withdrawal](standing-after-withdrawal.md) | A withdrawal made the standing rule submit to a second session |
| [standing-changing-first-column](standing-changing-first-column.md) | A standing rule kept an old daily export if its rows' first column changed |
| [standing-expired-rates](standing-expired-rates.md) | A rule counted expired rates |
| [standing-first-window](standing-first-window.md) | A period's last week counted as the period |
| [standing-period-in-progress](standing-period-in-progress.md) | A standing submission had only the first rows of its period |
| [standing-reports](standing-reports.md) | Reports about standing rules were false |
| [standing-retries](standing-retries.md) | Standing submissions stalled or stopped retrying |
| [standing-rule-fixes-old-bands](standing-rule-fixes-old-bands.md) | A standing rule fixed the bands of a whole series (open) |
| [standing-rule-revives-unwitnessed-withdrawal](standing-rule-revives-unwitnessed-withdrawal.md) | A standing rule revived an unwitnessed withdrawal |
| [standing-status](standing-status.md) | `node status` omitted what standing submissions had done |
| [standing-stops-following](standing-stops-following.md) | A standing rule kept a period's first daily export, or submitted an overridden one |
| [standing-without-earlier-version](standing-without-earlier-version.md) | A standing rule submitted a period that was withdrawn under a version that the node does not run |
| [standing-wrong-export](standing-wrong-export.md) | A standing rule counted the wrong export |
| [status-precedes-settling](status-precedes-settling.md) | A correction that followed a `pending` status got 409 |
| [status-regressions](status-regressions.md) | `delayed` returned to `running`, and `finished_at` moved back |
| [statuses-during-recovery](statuses-during-recovery.md) | Statuses after a joint restore showed `open` and `none` wrongly |
| [steered-substitute](steered-substitute.md) | One member steers a later price through a substitute (open) |
| [stopped-issuer](stopped-issuer.md) | A stopped issuer delayed an acknowledgement by 10 s |
| [store-never-shrinks](store-never-shrinks.md) | The store kept the size of its largest burst |
| [stored-rows-after-a-restart](stored-rows-after-a-restart.md) | A start from another working directory discarded a waiting rule's rows |
| [stored-rows-of-a-waiting-rule](stored-rows-of-a-waiting-rule.md) | A waiting rule submitted stale rows, or none |
| [substitute-from-another-penalty](substitute-from-another-penalty.md) | Another session's penalty set a substitute price |
| [substitute-prices](substitute-prices.md) | A range lost a substitute price, and another organizer's constraint set it |
| [subtotal-or-load](subtotal-or-load.md) | Subtotals counted as loads, and loads were skipped as totals |
| [summary-hides-refused-session](summary-hides-refused-session.md) | After a replaced key, a standing rule overrode a withdrawal |
| [summation-uploads](summation-uploads.md) | A joint close on slow uplinks uploads four times as much (open) |
| [summed-volume-message](summed-volume-message.md) | An error called a cost the sum of other rows, although only its volume was |
| [surcharge-as-load](surcharge-as-load.md) | Surcharges and positive credits counted as loads |
| [suspended-member-late-session](suspended-member-late-session.md) | A member that was suspended under 0.3.0 took late sessions as timely |
| [suspended-neighbors-withhold-result](suspended-neighbors-withhold-result.md) | A node that was only off never got a result after its neighbors' suspension |
| [terms-scan](terms-scan.md) | Each submission read the limits of every earlier catalog |
| [test-run-did-not-end](test-run-did-not-end.md) | A test run had not ended after 210 s |
| [thin-lanes-withhold-a-budget](thin-lanes-withhold-a-budget.md) | A few thin lanes withheld every price of a budget |
| [three-cheating-holders](three-cheating-holders.md) | A cheater with three cheating neighbors shifts a sum |
| [throttle-breaks-loops](throttle-breaks-loops.md) | The throttle made a program's loop of announcements fail |
| [throttle-stalls-passes](throttle-stalls-passes.md) | The throttle stalled profit sessions |
| [tier-change-state](tier-change-state.md) | A change between light and full lost the member's private state |
| [tolerance-ignores-corners](tolerance-ignores-corners.md) | `price_tolerance` missed the optimum of curves with corners |
| [totals-of-several-rows](totals-of-several-rows.md) | A total of several loads, or one on several rows, counted as a load |
| [transposed-matrix](transposed-matrix.md) | A pivot table or a grouped header selected the wrong cost |
| [truncated-gzip](truncated-gzip.md) | A truncated gzip body was acknowledged |
| [tunnel-resends-overtaken-segments](tunnel-resends-overtaken-segments.md) | A light member resent segments that later ones had overtaken |
| [two-currencies](two-currencies.md) | Two currencies were accepted in one file |
| [unacknowledged-entry-shown-as-none](unacknowledged-entry-shown-as-none.md) | A node with an empty disk said `none` although its request could still count |
| [unbounded-deferred-histories](unbounded-deferred-histories.md) | Deferred histories had no bound |
| [unbounded-open-hours](unbounded-open-hours.md) | `open_hours = inf` crashed a running node |
| [unbounded-replies](unbounded-replies.md) | 18 KB of requests retained 337 MB |
| [unchecked-input-of-retired-chain](unchecked-input-of-retired-chain.md) | A returning member never got its contribution after its neighbors had left |
| [unchecked-second-column](unchecked-second-column.md) | A typo in a file's second cost column is limited, not rejected |
| [unclosed-deadline-locks-period](unclosed-deadline-locks-period.md) | A scheduled session with too few clocks locked its period for members without an input |
| [unconfirmed-formulas-and-matrices](unconfirmed-formulas-and-matrices.md) | Stale formula results and matrices of miles counted as costs |
| [unconfirmed-role-backup](unconfirmed-role-backup.md) | A batch waited for a counted member and its holders |
| [unconfirmed-withdrawal-frees-period](unconfirmed-withdrawal-frees-period.md) | A period was freed before its input was ruled out |
| [undeliverable-announcement-readiness](undeliverable-announcement-readiness.md) | One undeliverable announcement kept restarted nodes `starting` |
| [undetected-misreads](undetected-misreads.md) | Decimal commas, unknown surcharges, stale results and mileage matrices were misread |
| [unfetched-results-conflict](unfetched-results-conflict.md) | A returning node refused its first submission as beyond the exposure budget |
| [unfetched-session-answers-404](unfetched-session-answers-404.md) | A close, cancellation or withdrawal answered 404 after a lost disk |
| [unfolded-band-subtraction](unfolded-band-subtraction.md) | Subtraction gained more from medians and curves than promised |
| [unknown-key-accusation](unknown-key-accusation.md) | A returning node accused honest members after a key rotation |
| [unknown-organizer-table](unknown-organizer-table.md) | Unsigned announcements froze a cheater's neighbors |
| [unknown-query-parameters](unknown-query-parameters.md) | Unknown query parameters were ignored |
| [unlimited-handshakes](unlimited-handshakes.md) | Strangers' handshakes had no rate limit |
| [unread-rows](unread-rows.md) | Rows on further sheets, above the header and between stray quotes vanished |
| [unread-second-copy](unread-second-copy.md) | A read error in the log store never tried the second copy |
| [unreadable-curve-submission](unreadable-curve-submission.md) | An acknowledged curve file stopped the chain |
| [unready-after-rotation](unready-after-rotation.md) | A node stayed unready for 120 s after a key rotation |
| [unrecorded-first-submission](unrecorded-first-submission.md) | A guest's replacement was acknowledged although its first submission counted |
| [unreplicated-organizer-requests](unreplicated-organizer-requests.md) | A lost disk undid an acknowledged cancellation |
| [unreported-commit-failures](unreported-commit-failures.md) | A node without commits stayed `ready` |
| [unreported-trim](unreported-trim.md) | A first period's trim was missing from `outside_count` and `limits` |
| [unrequested-mean](unrequested-mean.md) | An unrequested mean looked withheld |
| [unserved-merged-snapshot](unserved-merged-snapshot.md) | One cheater kept a closed session delayed |
| [unserved-offers](unserved-offers.md) | Repeated gossip offers grew the outbox |
| [unserved-outcome-blocks-fetch](unserved-outcome-blocks-fetch.md) | One outcome that no neighbor could serve blocked `fetch-earlier` |
| [unsettled-lock-gives-conflict](unsettled-lock-gives-conflict.md) | Right after a lost disk, a session that did not count the member causes a 409 |
| [unstable-price](unstable-price.md) | One or two members steered a price from curves |
| [unstable-price-is-no-substitute](unstable-price-is-no-substitute.md) | A price that was withheld as unstable dropped a later budget |
| [upgrade-after-replaced-disks](upgrade-after-replaced-disks.md) | The upgrade from 0.4.0 stopped an alliance whose members had replaced disks |
| [upgrade-drops-cancellation](upgrade-drops-cancellation.md) | The upgrade from 0.2.0 dropped an acknowledged cancellation |
| [upgrade-forgets-recent-submissions](upgrade-forgets-recent-submissions.md) | The upgrade from 0.2.0 forgot the contributions that `min_period_hours` counts |
| [upgrade-wait-from-admission](upgrade-wait-from-admission.md) | A closed session did not wait for a member that was upgrading |
| [uploading-lane-dealers](uploading-lane-dealers.md) | Lane-mask dealers were replaced because they were uploading |
| [valid-files-need-an-option](valid-files-need-an-option.md) | Some valid files that 0.3.0 read need an option (open) |
| [valid-files-refused](valid-files-refused.md) | Files in documented forms were refused |
| [version1-backup](version1-backup.md) | A backup of 0.1.0 revived a corrected input at the upgrade |
| [version2-backup](version2-backup.md) | A backup of 0.2.0 revived a withdrawn input at the upgrade |
| [vetoed-proposal-applies](vetoed-proposal-applies.md) | Vetoed, ended and withdrawn proposals took effect |
| [vetoes-before-upgrade](vetoes-before-upgrade.md) | A board could repeat a change that was vetoed before the upgrade |
| [view-timeout-hardly-grows](view-timeout-hardly-grows.md) | The view timeout hardly grew |
| [waiting-standing-rule](waiting-standing-rule.md) | A waiting standing rule counted as submitted, and lost its rows |
| [webhook-common-backoff](webhook-common-backoff.md) | One rejected webhook event suppressed other events |
| [webhook-replays-old-sessions](webhook-replays-old-sessions.md) | After downtime or a lost disk, webhooks got events of old sessions |
| [webhook-retry-exits](webhook-retry-exits.md) | A retry of the webhook task ended the process |
| [weight-rate-multiplied](weight-rate-multiplied.md) | A rate per weight, pallet or hour was multiplied by miles |
| [weighted-influence-after-volume-fall](weighted-influence-after-volume-fall.md) | One member exceeded the influence on a weighted mean |
| [weighted-shift-on-folded-grids](weighted-shift-on-folded-grids.md) | One member moved a first weighted figure by up to 78% |
| [withdrawn-proposal-variant](withdrawn-proposal-variant.md) | A withdrawn proposal applied after its proposer's restore |
| [withheld-lane-drops-budget](withheld-lane-drops-budget.md) | One member dropped a budget by getting a lane withheld |
| [withheld-lane-steers-budget](withheld-lane-steers-budget.md) | One member steers a budget through a lane that cancels (open) |
| [withheld-prices-after-outage](withheld-prices-after-outage.md) | Prices could be withheld although no solver had failed |
| [write-to-closed-transport](write-to-closed-transport.md) | A stop logged writes to a closed transport |
| [wrong-distance](wrong-distance.md) | A rate was multiplied by the wrong distance, or added to an amount |
