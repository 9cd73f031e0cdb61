# Journal

Each entry records a design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
[docs/](../docs) describes the present. [bugs/](bugs) has an entry for each bug.

## Links

- [Backbone addresses](backbone-addresses.md)
- [A clock offset that errs toward older](clock-offset.md)
- [One budget for each link](link-budget.md)
- [The second after a trunk's failure](trunk-failure.md)
- [Long bursts on a busy link](long-bursts.md)
- [Loss recovery on one hop](loss-recovery.md)
- [Lost reports postponed failure detection](lost-reports.md)
- [Parity from a model](parity-model.md)
- [A code across paths](path-coding.md)
- [Path MTU](path-mtu.md)
- [Advertised protocol versions](protocol-versions.md)
- [Rotating the cluster secret](secret-rotation.md)
- [A sliding window, blocks and copies on one path](sliding-window.md)
- [A target time beside the deadline](target-time.md)
- [Timers for many thin channels](thin-channels.md)
- [The cost of a wake-up and of a report](wake-up-cost.md)

## Routing, sites and overload

- [Ablations, and a degraded link's capacity](ablations.md)
- [Herd control](herd-control.md)
- [Repair around failures](local-repair.md)
- [One overload mechanism](overload-control.md)
- [Keeping overload from amplifying itself](overload-feedback.md)
- [Repair that spread the overload of a host](repair-amplification.md)
- [Paths by the target time, and a trunk that fails](path-cost.md)
- [One shed controller, with a histogram](shed-histogram.md)
- [A link's capacity among a site's nodes](site-capacity-shares.md)
- [Nodes that are slow but alive](slow-nodes.md)
- [One assessment of a node's health](node-health.md)
- [Leaving a bad path or site by the outcome](late-paths.md)
- [A host whose network queues](stalled-hosts.md)
- [Hosts whose network stalls, and their clients](stalled-networks.md)
- [Stream affinity](stream-affinity.md)
- [Which node of a site owns a stream](stream-ownership.md)
- [Bounding the control plane's work](view-updates.md)
- [Control messages in a large network](control-plane-growth.md)
- [The cost of link state, and its feedback under overload](link-state-cost.md)

## Directory and sessions

- [62,500 claims at once](cell-capacity.md)
- [The subscription directory](directory.md)
- [Watches that cannot wait for the report budget](expedited-watches.md)
- [Epochs across a change of regions or cells](generation-floor.md)
- [Incarnations: lost and restored registrar disks](incarnations.md)
- [How long a site keeps an unwatched stream](lingers.md)
- [Session bugs that remain open](open-session-bugs.md)
- [When an RTMP publisher is told to start](rtmp-claim.md)
- [How long a lease lasts](session-leases.md)
- [Heartbeats in bundles](heartbeat-bundles.md)
- [One publisher per stream: a max-register with leases](session-protocol.md)
- [A stream is its name, not its id](stream-identity.md)
- [Where a new session learns its destinations](takeover-destinations.md)
- [What outlives a token](token-expiry.md)

## Configuration and operations

- [One replicated configuration](configuration.md)
- [The handover of a leaving node](node-handover.md)
- [Reloads and key files](configuration-inputs.md)
- [The dashboard, and cutting links from it](dashboard.md)
- [Heap growth under churn](heap-growth.md)
- [Stopping a relay in order](orderly-stop.md)
- [Site ids without `id` keys](site-ids.md)

## Control API

- [Routes and validation from one document](control-api.md)
- [Events that survive the backend and a site](events.md)
- [Deleting one broadcast, region limits and downloads](deletion-on-request.md)
- [The list of live streams](live-list.md)
- [Revocations](revocations.md)
- [Stops and bans](stops-and-bans.md)
- [Timed metadata](timed-metadata.md)

## Recordings

- [One committed catalog](catalog.md)
- [The catalog on disk](catalog-on-disk.md)
- [Shards of the catalog](catalog-shards.md)
- [Committing every served position](committed-positions.md)
- [The health check and the catalog](health-check.md)
- [A recording that no reader decides](reader-independent-recordings.md)
- [A journal for open segments](frame-journal.md)
- [Damaged data files](damaged-files.md)
- [Erasing only on proof, and one rule for damage](erasure-on-proof.md)
- [HLS replay of irregular broadcasts](hls-timeline.md)
- [A playlist as a function of the catalog](playlist-from-catalog.md)
- [The order in which a full store deletes recordings](recording-order.md)
- [Replay after repaired losses, and segments with one copy](repaired-losses.md)
- [The speed of a replay from another region](replay-throughput.md)
- [Two copies and an extent index](segment-durability.md)
- [Writing segments at the disk's rate](segment-log.md)
- [Retries and back pressure in storage](retries-and-backpressure.md)
- [The spool](spool.md)
- [Start-up with a million segments, and popular replays](storage-scale.md)
- [Storage on its own thread](storage-thread.md)
- [Deleting only after a commit](trim-points.md)

## Edge and protocols

- [Where a late frame cannot be detected](deadline-limits.md)
- [When an edge refuses newcomers](edge-admission.md)
- [Fast start](fast-start.md)
- [Decode-only frames for FLV viewers, and the library's interface](flv-decode-only-frames.md)
- [Choosing the frames that a downlink can deliver](frame-selection.md)
- [One group of pictures for joins and repairs](group-of-pictures.md)
- [The tail of the join time](join-time.md)
- [Catching up after a gap](catch-up.md)
- [An RTMP publisher's backlog after a pause](publisher-backlog.md)
- [One owner for a session's timestamps](publisher-timeline.md)
- [Starting at a recovery point](recovery-points.md)
- [A lost first keyframe](reference-frames.md)
- [Admission by predicted utilization](predicted-admission.md)
- [Renditions as derived streams with shared sequence numbers](renditions.md)
- [Sharing an edge with a flooding client](request-floods.md)
- [One budget for what a publisher costs](ingest-budget.md)
- [SRT ingest](srt-ingest.md)
- [Timeline normalization](timeline-normalization.md)
- [Gaps at the start and the end of a session](unreported-gaps.md)
- [Rotated video](video-orientation.md)
- [Viewers as cursors, with the deadline checked at the write](viewer-cursors.md)
- [The watermark, overdue frames and gaps of unknown length](watermark.md)
- [WHIP and WHEP sessions](webrtc-sessions.md)
- [The native protocol over WebSocket](websocket.md)

## Clients and the last mile

- [Browser playout](browser-player.md)
- [WebTransport in the browser player](browser-transport.md)
- [Client failover and rolling restarts](client-failover.md)
- [The legs of a failover from a hung site](hang-failover-legs.md)
- [A client library that a phone can link](client-portability.md)
- [Congestion control of client connections](congestion-control.md)
- [Resuming sessions at any edge](session-resumption.md)
- [Failures at peak: each target, and what limits it](failure-limits.md)
- [Connecting on ordinary networks](connection-setup.md)
- [The last-mile transport](last-mile-transport.md)
- [How many rate estimators the last mile needs](last-mile-estimators.md)
- [What the pages may claim](page-status.md)
- [The publisher on a bad uplink](publisher-uplink.md)
- [WHEP behind a phone's link](whep-last-mile.md)

## Cost

- [Measuring release 0.4.0](release-figures.md)
- [Measuring the speed work of 0.5.0](speed-figures-0.5.0.md)
- [Baseline](baseline.md)
- [Idle control cost](idle-control-cost.md)
- [Running the workers on the control thread](inline-workers.md)
- [Reading publishers several frames at a time](read-coalescing.md)
- [Forwarding on several threads](sharding.md)
- [The cost of small frames](small-frame-cost.md)
- [Frames without cache misses](cold-stream-state.md)
- [The cost of a phone](phone-cost.md)
- [The cost of recording](recording-cost.md)
- [When the shards get threads](thread-count.md)
- [The cost of transit](transit-cost.md)
- [The cost of a WHEP viewer](webrtc-encryption.md)
- [The whole job against the baseline](whole-job-cost.md)
- [A listener for each worker](worker-listeners.md)
- [Write coalescing and the worker's event loop](write-coalescing.md)
- [Sending a hot stream without copying it](zero-copy-fan-out.md)

## Testing

- [The independent audit](audit.md)
- [The time that CI takes](ci-time.md)
- [The whole-stack fault campaign](fault-campaign.md)
- [Random whole-system seeds of 0.5.0](fault-campaign-0.5.0.md)
- [Fuzzing the parsers](fuzzing.md)
- [Judging a run](history-checker.md)
- [100 and 300 nodes on separate machines](hundred-machines.md)
- [Runs at scale for release 0.5.0](scale-runs-0.5.0.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Independent check of the catalog, the spool and the shared configuration](independent-check-catalog.md)
- [Independent check of failures at peak and the control API](independent-check-peak-and-control.md)
- [Independent check of the impossibility proofs](independent-check-of-proofs.md)
- [Independent check of UDP clients, events, deletion and the upgrade](independent-check-udp-events-and-deletion.md)
- [Independent check of release 0.4.0](independent-check-final.md)
- [Tests of open bugs](known-issue-tests.md)
- [The last mile in the testbed](last-mile-testbed.md)
- [Measuring the link cost and the latency of each pair](link-cost.md)
- [Load generator](load-generator.md)
- [Runs across machines](multi-machine-runs.md)
- [Independent check of the fault tests that changed after 0.3.1](replaced-fault-tests.md)
- [Checks that can fail](strict-checks.md)
- [End-to-end tests on two cores](test-robustness.md)
- [The testbed's own executable](testbed-executable.md)
- [A thousand nodes on 250 machines](thousand-nodes.md)
- [ThreadSanitizer in CI](thread-sanitizer.md)
