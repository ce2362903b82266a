# Every bug since release 1.0

This table has the bugs that are open, and those that were fixed after `0d1a02ad`. Many of the fixed ones were caused by other fixes, and were never in a release.
The costs are the opening words of what each page says, and few were measured. [The cost of all the fixes together](cost-of-the-fixes.md) was. Several open bugs are partly fixed, and [the README](../README.md#known-issues) or [the manual](../docs/known-issues.md) says what is left of each.

| Bug | What went wrong | State | Why it is open, or what its fix cost |
|---|---|---|---|
| [B3900](bugs/3900-a-programs-ping-passed-for-a-check.md) | A program's `PING` passed for a health check | Fixed | A host that checks less often than every 3 s is no longer told of a drain. |
| [B3880](bugs/3880-a-script-with-a-period-borrows-its-key.md) | A script that writes only between two times borrows its key | **Open** | See its page. |
| [B3843](bugs/3843-pops-fill-a-node.md) | Pops can leave more in memory than they free | **Open** | See its page. |
| [B3842](bugs/3842-a-message-left-before-its-window-closed.md) | A message left before its window had closed | Fixed | A group that publishes all the time, and commits faster than its window lasts, makes most cuts loose. |
| [B3841](bugs/3841-a-far-cell-holds-its-replies.md) | With the archive on, a far cell holds its replies four times a second | **Open** | See its page. |
| [B3840](bugs/3840-a-standby-followed-a-copy.md) | A standby left its running primary for a staging copy of it | Fixed | A standby finds a primary that has moved only after up to nine failed calls, of up to 2 s each. |
| [B3823](bugs/3823-a-keyless-function-passed-its-pipeline.md) | A function with no declared key passed an earlier command of its pipeline | Fixed | B3090 is open again. |
| [B3822](bugs/3822-moves-and-transactions-waited-for-each-other.md) | Woken moves and transactions waited for each other on a healthy cluster | Fixed | B1360 is open again. |
| [B3821](bugs/3821-a-resent-function-ran-twice.md) | A resent function with no declared key ran twice after a deploy | Fixed | B3090 is open again. |
| [B3820](bugs/3820-a-script-with-a-deadline-borrowed-its-key.md) | A script that checked a deadline had to borrow its key | Fixed | Such a script runs up to its first key once more. |
| [B3801](bugs/3801-a-stopped-proxy-loses-a-task-at-another.md) | Stopping one of several proxies can lose a task of Celery | **Open** | See its page. |
| [B3800](bugs/3800-a-timeout-refuses-earlier-writes.md) | A pipeline that times out gets other callers' writes refused | **Open** | See its page. |
| [B3781](bugs/3781-a-flipped-bit-is-served.md) | A flipped bit can be served | **Open** | See its page. |
| [B3780](bugs/3780-a-copy-outvoted-the-sound-replica.md) | A wrong state and its copy outvoted the sound replica | Fixed | A snapshot at level 13 has a few more bytes. |
| [B3766](bugs/3766-costly-patterns-close-others.md) | One user's costly patterns close other users' subscribers | **Open** | See its page. |
| [B3765](bugs/3765-a-limited-user-saw-others-errors.md) | A limited user saw words of others' errors | Fixed | See its page. |
| [B3764](bugs/3764-one-script-stopped-its-group-for-six-seconds.md) | One script stopped its group for six seconds | Fixed | Overtime is about 3.5 s, where it was 5. |
| [B3763](bugs/3763-a-letter-that-panicked-ended-its-process.md) | A letter that panicked ended its process | Fixed | For one commit, the group's requests get `CLUSTERDOWN` or are sent again, and its blocked clients begin a new wait. |
| [B3762](bugs/3762-a-hash-was-not-lent-until-it-was-reaped.md) | A hash was not lent until it was reaped | Fixed | See its page. |
| [B3761](bugs/3761-splices-got-a-false-oom.md) | Splices got a false OOM | Fixed | See its page. |
| [B3760](bugs/3760-a-rider-followed-its-convoy-twice.md) | A rider followed its convoy twice | Fixed | See its page. |
| [B3720](bugs/3720-items-aside-take-their-keys-life.md) | Items that were kept aside could expire, or be dropped | Fixed | See its page. |
| [B3701](bugs/3701-edits-were-held-several-times.md) | A huge collection's edits were held several times | Fixed | See its page. |
| [B3700](bugs/3700-a-start-held-too-much-log.md) | The start of a full node held too much log | Fixed | A node that is nearly full takes checkpoints up to twice as often, and writes a huge group faster. |
| [B3681](bugs/3681-a-runner-kept-its-commands.md) | A leader kept every one of a series of ever shorter commands | Fixed | A few stores for each command, which we did not time. |
| [B3680](bugs/3680-full-pools-passed-the-bound.md) | With every pool full, a node passed its bound on memory | Fixed | A command that is arriving can count for twice its size, where it counted for a quarter more. |
| [B3669](bugs/3669-a-write-behind-a-stalled-pop.md) | A write behind a blocking pop was begun after a cut, when its copy had run | Fixed | After such a cut, the commands behind the wait get `NOTDONE`. |
| [B3668](bugs/3668-a-firewall-hid-a-lost-reply.md) | A reply that the node's own firewall dropped was not taken for lost | Fixed | One more system call when a followed connection has a backlog and nothing in flight. |
| [B3666](bugs/3666-a-parked-write-forgot-its-age.md) | After a node's short pause, a job queue's write ran after its copy | Fixed | See its page. |
| [B3665](bugs/3665-a-key-named-by-a-stream-id.md) | A key that was named by a new stream id was seldom reached | Fixed | Such an id is as old as its request, and not as its last run. |
| [B3664](bugs/3664-a-watched-transaction-changed-its-home.md) | A watched transaction changed its home | Fixed | See its page. |
| [B3663](bugs/3663-a-resent-flush-runs-twice.md) | A resent flush runs again | **Open** | See its page. |
| [B3662](bugs/3662-time-went-back-in-a-convoy.md) | TIME went back in a convoy | Fixed | See its page. |
| [B3661](bugs/3661-a-resent-move-moves-two-jobs.md) | A resent BLMOVE moves two jobs | **Open** | See its page. |
| [B3660](bugs/3660-a-resent-script-went-to-another-slot.md) | A resent script with no keys went to another slot, and ran twice | Fixed | Such a script runs once more up to its first key. |
| [B3654](bugs/3654-a-site-ignores-its-callers-addresses.md) | A site never noted the addresses from which the other called it | Fixed | One more change to the map when the other site's addresses change. |
| [B3652](bugs/3652-holds-by-the-operators-clock.md) | `restore --match` timed holds by the operator's clock | Fixed | One `TIME`. |
| [B3651](bugs/3651-fields-that-expire-at-level-12.md) | A restore closed a cluster that could not store its fields | Fixed | One more pass over the backup, in that case only. |
| [B3650](bugs/3650-promote-saw-only-nine-nodes.md) | `standby promote` saw only nine of the primary's nodes | Fixed | A steward makes one call a second for each node of the other site, where it made at most nine. |
| [B3648](bugs/3648-a-cluster-took-itself-for-a-clone.md) | A cluster that had moved took itself for a clone | Fixed | Once a cluster has had an archive, the leader of group 0 asks up to 16 nodes where they are, every 5 s. |
| [B3647](bugs/3647-a-takeover-that-could-not-check.md) | A takeover went ahead although it could not check | Fixed | Machines that are powered off usually time out, so most takeovers now need the flag, and scripts must add it. |
| [B3646](bugs/3646-a-gap-in-a-feed-passed-for-a-trim.md) | `bench backend --readers` said valid when a feed lost entries | Fixed | See its page. |
| [B3645](bugs/3645-deletes-just-before-the-second-time.md) | Deletes just before `--changed-until` were left out in silence | Fixed | See its page. |
| [B3644](bugs/3644-a-split-stalled-a-standby.md) | `standby start` took a standby that a later split stalled for good | Fixed | Such a cluster must be founded afresh. |
| [B3643](bugs/3643-a-piece-that-was-cut-short.md) | A piece that was cut short went unnoticed | Fixed | See its page. |
| [B3642](bugs/3642-a-promotion-by-a-fast-clock.md) | A promotion claimed writes that were lost | Fixed | One number in each cut. |
| [B3641](bugs/3641-a-switch-dropped-what-the-archive-lacked.md) | A switch dropped what the archive lacked | Fixed | A switch that closely follows another waits for the new history's first cut. |
| [B3640](bugs/3640-a-resale-before-an-expiry.md) | A resold ticket came back as its old owner's, unlisted | Fixed | A deploy that writes each key twice has them all listed. |
| [B3627](bugs/3627-wrong-passwords-held-up-right-ones.md) | While a node was silent, wrong passwords held up right ones at the proxy | Fixed | While a node is silent, up to ten questions can be under way at once. |
| [B3626](bugs/3626-a-cut-left-a-patient-client-hanging.md) | After a cut of 22 s, a patient client hung for ever | Fixed | See its page. |
| [B3625](bugs/3625-one-equal-write-refuses-a-connection.md) | One equal write had a connection refused for hours | Fixed | See its page. |
| [B3623](bugs/3623-a-stop-lost-tasks-at-other-nodes.md) | A rolling restart behind HAProxy lost tasks of Celery | Fixed | Each stop of a node that has a connection in a numbered database takes 0.3 s longer, and delays the jobs of all numbered databases by up to 1.3 s. |
| [B3622](bugs/3622-a-balancer-sent-jobs-to-a-stopping-node.md) | A rolling restart behind HAProxy failed and lost jobs of RQ | Fixed | A stop behind a load balancer lasts for three of its checks. |
| [B3621](bugs/3621-a-changed-user-cuts-a-pipeline.md) | A change of a user's rights made go-redis run a pipeline twice | Fixed | See its page. |
| [B3620](bugs/3620-a-ping-ended-celery.md) | A rolling restart behind HAProxy ended Celery's worker | Fixed | A health check that selects a database no longer sees trouble. |
| [B3605](bugs/3605-a-hiccup-made-a-write-seem-young.md) | A write that came in a forwarder's hiccup ran twice | Fixed | After a hiccup, a write can seem up to 0.85 s older than it is. |
| [B3603](bugs/3603-a-rush-ends-slowly.md) | Plain addresses come out of a rush slowly | **Open** | See its page. |
| [B3601](bugs/3601-two-pipelines-passed-for-one.md) | In a rush, a resent pipeline ran its write twice | Fixed | One system call for a read that stops before it has seen the socket empty. |
| [B3600](bugs/3600-a-full-queue-let-nobody-in.md) | After a pause or a rush, a node let no new connection in until its load stopped | Fixed | One system call for each connection at a port that takes logins. |
| [B3594](bugs/3594-a-long-job-was-taken-for-a-copy.md) | After a short stall, a long job was taken for the copy of another | Mostly fixed | B3421 is back for pipelines of over 4 KiB. |
| [B3593](bugs/3593-a-subscriber-hung-after-a-cut.md) | A subscriber or a waiting worker hung after a cut | Fixed | Such connections count for two minutes after their clients have gone. |
| [B3592](bugs/3592-a-copy-was-refused-one-sadd-at-a-time.md) | The copy of a long pipeline was refused one `SADD` at a time | Fixed | See its page. |
| [B3591](bugs/3591-a-full-node-refused-pops-and-deletes.md) | A full node refused pops and deletes | Fixed | See its page. |
| [B3590](bugs/3590-a-trail-was-not-renewed.md) | A deleted list came back, since its trail was not renewed | Fixed | See its page. |
| [B3560](bugs/3560-a-warning-took-another-job-for-a-copy.md) | A warning took another of Sidekiq's jobs for a copy | Fixed | A checksum in each warning of a volley over 256 bytes. |
| [B3540](bugs/3540-a-switch-left-out-a-new-group.md) | A planned switch of sites left out a new group, and lost its writes | Fixed | Nothing. |
| [B3440](bugs/3440-the-push-that-makes-a-queue.md) | A pause just after a queue's first push makes other nodes refuse theirs | **Open** | See its page. |
| [B3424](bugs/3424-a-thawed-node-forgets-pieces.md) | A node that pauses within a pipeline runs its start again | Fixed | Such a connection now leaves marks, which delay an equal write by 0.25 s, as those of any late end do. |
| [B3423](bugs/3423-an-altered-key-came-back-unlisted.md) | A sold seat came back as a hold, with no word | Fixed | If the deploy itself emptied a collection bit by bit, that is listed too, since nothing tells its removals from a sale's. |
| [B3422](bugs/3422-a-stop-repeats-a-write-before-a-wait.md) | A planned stop repeats a write that a lone wait follows | Mostly fixed | A worker that has just written gets `LOADING` in a stop, in place of a hang-up. |
| [B3421](bugs/3421-a-queues-patience-lets-a-resend-run.md) | The patience for job queues lets a resend run twice | Mostly fixed | In a numbered database, each write that stalls for 0.85 s can cost an equal one an `UNCERTAIN`. That took 2.7 s before. |
| [B3420](bugs/3420-a-paused-node-loses-sidekiqs-jobs.md) | A pause of one node makes Sidekiq lose jobs at another | Fixed | About a byte for each tally, and a look into the set for each `SADD` that begins a batch. |
| [B3406](bugs/3406-a-backup-was-taken-for-a-replica.md) | A backup of an import's source was taken for a replica | Fixed | None. |
| [B3405](bugs/3405-an-ordinary-script-waited-for-the-audit-log.md) | An admin's ordinary script waited for a failing audit log | Fixed | None. |
| [B3404](bugs/3404-slices-outlasted-a-plain-address.md) | Slices outlasted a plain address | Fixed | The leader is not told a forwarder's patience, so it takes the shortest default. |
| [B3403](bugs/3403-a-cut-line-behind-the-end.md) | A line behind the end of the file of users could still be cut | Fixed | None. |
| [B3402](bugs/3402-an-unrecorded-flush-was-never-answered.md) | A flush that could not be recorded was never answered | Fixed | See its page. |
| [B3401](bugs/3401-a-repeat-hid-an-unrecorded-flush.md) | A forwarder's repeat acknowledged a flush that had no audit line | Fixed | By reading, a line is still lost if the leader dies between a script's commit and the line's sync, since the next leader answers the repeat. |
| [B3400](bugs/3400-an-upgrade-stops-sales.md) | The lower default on memory stops an upgraded node's writes | Fixed | See its page. |
| [B3380](bugs/3380-a-standby-of-three-stalls-at-a-split.md) | A standby of three nodes stalls if its primary splits while one is down | **Open** | See its page. |
| [B3340](bugs/3340-two-readers-of-one-slot.md) | Two readers of one large slot | Fixed | See its page. |
| [B3321](bugs/3321-a-group-that-is-retired-in-a-gap-hides-its-changes.md) | The changes of a group that was retired in a gap were missed without a word | Fixed | `--changed-until` refuses a window with such a gap. |
| [B3320](bugs/3320-a-recovery-prefers-the-cut-to-the-end-of-the-log.md) | A recovery could prefer the last cut to the end of the log | Fixed | None. |
| [B3282](bugs/3282-a-cut-hid-a-queues-close.md) | # B3282. A short cut hid a client's close, and a job queue's write ran twice | Fixed | A job queue at a node that is cut off has its error after about a second, as in release 1.2.0. |
| [B3262](bugs/3262-a-drain-outlasted-a-pops-timeout.md) | A drain left a pop silent for 5 s | Fixed | In a long drain, a worker with a short timeout reconnects more than once, which Celery 5.2 does not always survive. |
| [B3261](bugs/3261-a-pipeline-on-a-slow-link-was-cut.md) | A stop still cut a pipeline that the proxy had once caught up with | Fixed | A busy connection that has written once is ended as a writer is, up to 0.5 s later. |
| [B3260](bugs/3260-a-slow-start-ended-a-worker.md) | A node that started slowly ended RQ's worker | Fixed | A person who selects a database at such a node sees a closed connection, and not the reason. |
| [B3247](bugs/3247-a-write-was-settled-before-its-reads.md) | # B3247. A write was settled while the reads behind it were still being answered | Fixed | A shared connection whose last reads take 0.25 s keeps its writes open for 3.5 s longer. |
| [B3246](bugs/3246-a-restarted-node-was-taken-for-dead.md) | # B3246. A node that had restarted was taken for dead, and honest writes were refused | Fixed | None. |
| [B3245](bugs/3245-two-equal-changes-both-succeeded.md) | Two equal changes of the libraries both succeeded | Fixed | See its page. |
| [B3244](bugs/3244-a-copy-from-another-balancer.md) | # B3244. A copy ran twice if it reached its node from another address | Fixed | A needless `UNCERTAIN` can now fall on another host of the same login at the same forwarder, as it always could at other nodes. |
| [B3243](bugs/3243-a-watched-copy-was-not-equal.md) | # B3243. The copy of a watched transaction did not equal its original | Fixed | Equal watched transactions at several nodes now take the second trip that other equal writes do. |
| [B3242](bugs/3242-a-joining-node-sent-no-tallies.md) | # B3242. A node with an empty disk took writes without tallies | Fixed | None. |
| [B3241](bugs/3241-a-thawed-node-sent-an-old-write.md) | # B3241. A node that woke from a pause sent a write that had long been resent | Fixed | Six bytes and two readings of the clock for each batch. |
| [B3240](bugs/3240-a-woken-pipeline-had-no-tallies.md) | # B3240. A pipeline that woke a blocked client logged no tallies | Fixed | None. |
| [B3229](bugs/3229-an-old-primary-fenced-its-successor.md) | An old primary fenced the standby that it had dropped, and that had been promoted | Fixed | The earlier rule protected a live site from a drill on a dropped standby that had never heard of the drop. |
| [B3228](bugs/3228-a-far-old-primary-served-at-its-start.md) | A far old primary served before its greeting was answered | Fixed | A node that starts serves after up to 2 s if one of the other site's machines is silent, and 5 s if one is paused. |
| [B3227](bugs/3227-recover-preferred-a-given-up-history.md) | `recover --backup` preferred a history that had been given up | Fixed | A node's inventory has two more fields. |
| [B3226](bugs/3226-take-over-served-the-wrong-id.md) | `--take-over` refused the clients of a pair | Fixed | None. |
| [B3225](bugs/3225-recover-erased-the-standbys-copy.md) | `recover` made the standby erase the last copy | Fixed | A recovery at a primary may need the flag, and waits up to 3 s for a silent standby. |
| [B3224](bugs/3224-a-field-that-lapses-counts-as-a-change.md) | A field that had expired counted as a change | Fixed | One byte of log for each field that is reaped. |
| [B3223](bugs/3223-expiring-fields-passed-for-a-writer.md) | Fields that expire passed for a writer | Fixed | Such a hash is read once more when it has really changed. |
| [B3222](bugs/3222-an-empty-list-was-called-complete.md) | `rejoin` called an empty list complete | Fixed | After any recovery since the cut, `rejoin` needs `--erase`, even if the survivor had every write. |
| [B3221](bugs/3221-half-a-copy-was-salvaged-as-whole.md) | Half a copy was salvaged as a whole backup | Fixed | `restore` exits with 3 for the backup of a standby, even of a whole one. |
| [B3220](bugs/3220-an-old-primary-served-after-a-switch.md) | An old primary served again after its successor had switched | Fixed | While the other site is down, a primary's node serves 3 s after its start at the earliest. |
| [B3203](bugs/3203-a-convoy-passed-blocked-clients.md) | A convoy passed blocked clients | Fixed | Requests across groups that feed a waiting worker get one loan each again, as in 1.2.0. |
| [B3202](bugs/3202-chains-used-up-the-open-files.md) | Chains of patches used up the open files | Fixed | See its page. |
| [B3201](bugs/3201-lapsed-fields-stalled-a-node.md) | Fields that lapsed together stalled a node | Fixed | See its page. |
| [B3200](bugs/3200-a-lent-hash-was-reaped.md) | A lent hash was reaped | Fixed | See its page. |
| [B3103](bugs/3103-bench-panicked-on-a-repeated-reply.md) | Bench panicked on a repeated reply | Fixed | Those drivers look at each line of RESP once more. |
| [B3102](bugs/3102-a-repeated-line-got-a-verdict.md) | A file with a line too many got a verdict | Fixed | See its page. |
| [B3101](bugs/3101-the-recorder-dropped-the-count-of-del.md) | The recorder left out what `Del` answered | Fixed | See its page. |
| [B3100](bugs/3100-a-bare-valid-hid-a-stale-read.md) | A bare "valid" hid a stale read | Fixed | The replay makes one more comparison for each operation. |
| [B3099](bugs/3099-lost-trains-went-unseen.md) | Lost trains went unseen | Fixed | The reading is outside the measured time. |
| [B3098](bugs/3098-wrong-replies-were-thrown-away.md) | Wrong replies were thrown away | Fixed | None. |
| [B3097](bugs/3097-a-dead-store-passed.md) | A store that had died was called valid | Fixed | Such a run ends 30 s later. |
| [B3096](bugs/3096-a-late-write-was-blamed-on-the-store.md) | A late write was blamed on a sound store | Fixed | None. |
| [B3095](bugs/3095-a-run-passed-without-reads.md) | A run passed though a kind of request never worked | Fixed | None. |
| [B3094](bugs/3094-a-reset-of-the-time-skipped-databases.md) | `tappet time reset` skipped the numbered databases | Fixed | See its page. |
| [B3093](bugs/3093-a-half-loaded-library-stayed.md) | A half-loaded library stayed | Fixed | See its page. |
| [B3092](bugs/3092-unlisted-differences-in-lua.md) | Scripts lack some names that Valkey has | **Open** | See its page. |
| [B3091](bugs/3091-a-key-named-by-chance-was-never-reached.md) | A key that was named by chance or by the time was never reached | Fixed | See its page. |
| [B3090](bugs/3090-a-keyless-function-borrows.md) | A function with no declared key borrows its first | **Open** | See its page. |
| [B3089](bugs/3089-a-branch-not-taken-fails-a-script.md) | A branch that is not taken fails a script | Fixed | Such a script takes one more round, and its lender has first weighed the large key in vain. |
| [B3088](bugs/3088-an-abandoned-load-rolled-code-back.md) | An abandoned load replaced a later one | Fixed | See its page. |
| [B3087](bugs/3087-random-draws-were-skewed.md) | A script's random draws were skewed | Fixed | A script that calls `math.random` without a seed of its own gains nothing from trials, and needs a leader even if it uses no key. |
| [B3086](bugs/3086-a-listed-library-was-not-found.md) | A listed library could not be called | Fixed | See its page. |
| [B3085](bugs/3085-refusals-that-could-not-be-traced.md) | Two kinds of refusal could not be traced | Fixed | With an audit log, each forwarded script takes three small allocations. |
| [B3084](bugs/3084-a-cut-file-of-users.md) | A file of users that was cut short lifted limits | Fixed | A file that no command of this release has changed lacks the comments. |
| [B3083](bugs/3083-a-flush-had-no-audit-line.md) | A flush was acknowledged before it had an audit line | Fixed | Each such command takes one more sync. |
| [B3082](bugs/3082-a-second-login-kept-channels.md) | A second login kept the first one's channels | Fixed | None. |
| [B3081](bugs/3081-a-change-of-role-lifted-limits.md) | A change of role and back lifted a user's limits | Fixed | A script that demotes an admin must now say which keys it is to have. |
| [B3080](bugs/3080-changes-of-users-undid-each-other.md) | Changes of users that overlapped undid each other | Fixed | The set has one more file, `.lock`, outside the directory that is copied to the nodes. |
| [B3079](bugs/3079-a-limited-user-closed-others-subscribers.md) | A limited user closed other users' subscribers | Fixed | A dispatch is longer by its user's name and one pattern, as a rule. |
| [B3078](bugs/3078-a-secret-in-the-audit-log.md) | A bucket's secret reached the audit log | Fixed | None. |
| [B3077](bugs/3077-a-repeat-after-a-change-of-limits.md) | A repeat was called a reuse after its user's limits had changed | Fixed | See its page. |
| [B3076](bugs/3076-a-slow-script-ended-an-import.md) | A slow script at the source ended an import that follows | Fixed | See its page. |
| [B3075](bugs/3075-an-import-missed-a-steady-writer.md) | An import missed a steady writer | Fixed | See its page. |
| [B3074](bugs/3074-a-dry-run-passed-what-could-not-move.md) | A dry run passed what could not move | Fixed | A dry run makes one more read for each such collection. |
| [B3073](bugs/3073-the-manuals-rules-were-too-few.md) | The manual's ACL rules were too few | Fixed | See its page. |
| [B3072](bugs/3072-an-import-missed-renewed-claims.md) | An import missed claims that were renewed or handed back | Fixed | The import keeps two times and a hash for each pending entry. |
| [B3071](bugs/3071-a-plain-address-hid-others-writes.md) | A plain address hid others' writes from an import | Fixed | At such an address the switch takes one more pass over all keys, unless `--shared-target` is given. |
| [B3070](bugs/3070-an-import-missed-a-failover.md) | An import missed a failover by Sentinel | Fixed | An import fails if a replica is taken away for good while it runs, and must be run again. |
| [B3069](bugs/3069-a-half-moved-slot-lost-keys.md) | An import missed the keys of a slot that was half moved | Fixed | The user at a Redis Cluster needs `+cluster/nodes`, which only `--follow` needed before. |
| [B3068](bugs/3068-one-manifest-blocks-all.md) | One damaged manifest blocked every restore, and every new history | Fixed | The new history copies every group again. |
| [B3067](bugs/3067-a-conflict-ended-a-backup.md) | One answer that asks for another try ended a backup | Fixed | None. |
| [B3066](bugs/3066-a-second-take-over-drops-clients.md) | A second takeover turned away the clients of the first | Fixed | None. |
| [B3065](bugs/3065-salvage-sees-a-false-tie.md) | Salvage saw a tie although two replicas of three agreed | Fixed | Salvage reads a directory's log once more if another replica needs its entries, and keeps those in memory for one node's groups at a time. |
| [B3064](bugs/3064-a-lost-object-spoilt-later-times.md) | One lost manifest spoilt every later time, unnoticed | Fixed | About four more reads a second for the whole cluster. |
| [B3063](bugs/3063-a-lost-answer-ended-a-backup.md) | One lost answer from S3 ended a backup | Fixed | One more request after a refused write. |
| [B3062](bugs/3062-a-long-index-stopped-the-archive.md) | An archive that was a year old did not go on after an election | Fixed | An index of 1,000 to 26,000 names takes more requests than before, 28 at an election. |
| [B3061](bugs/3061-killed-uploads-stayed.md) | The parts of a killed upload stayed for ever | Fixed | Two more requests for each folder. |
| [B3060](bugs/3060-an-expired-token-was-hidden.md) | An expired token was reported as a timeout | Fixed | None. |
| [B3059](bugs/3059-a-backup-tripped-over-its-own-file.md) | A backup found its own empty file, and blamed another writer | Fixed | None. |
| [B3058](bugs/3058-an-old-history-blocks-a-restore.md) | An earlier history that could not be read blocked every restore | Fixed | None. |
| [B3057](bugs/3057-no-checksum-for-a-locked-bucket.md) | A bucket with Object Lock refused every upload | Fixed | One more pass of MD5 over each upload. |
| [B3056](bugs/3056-short-histories-were-never-pruned.md) | A key that changed often kept anything from being pruned | Fixed | Until the present history spans the period, each round of pruning reads the last manifest of the earlier ones. |
| [B3055](bugs/3055-a-move-left-a-gap.md) | Adding nodes left a gap in the archive | Fixed | A move to all new nodes waits for the archive to catch up, or for a minute while the place is down. |
| [B3054](bugs/3054-a-stalled-download-hung.md) | A stalled download held a restore for ever | Fixed | A service must begin to answer within 30 s, where it had 60. |
| [B3053](bugs/3053-a-stale-cut-is-dated-after-an-outage.md) | A cut from early in an outage stood for its end | Fixed | None. |
| [B3052](bugs/3052-salvage-skips-the-comparison.md) | A directory that lagged switched off the comparison in salvage | Fixed | None. |
| [B3051](bugs/3051-one-slow-clock-shadows-the-past.md) | One slow clock made an old time restore a later state | Fixed | None. |
| [B3050](bugs/3050-a-missing-index-hides-a-history.md) | One missing empty object hid a whole history | Fixed | One request for every 1,000 folders of a history, which is about one for each day that is kept. |
| [B3049](bugs/3049-a-broken-download-passed-for-damage.md) | One reset connection ended a restore, and condemned a whole backup | Fixed | A script that expected status 1 for a wrong key now gets 2. |
| [B3048](bugs/3048-take-over-of-a-live-cluster.md) | A takeover went ahead beside a cell that served | Fixed | A takeover from an archive always takes 10 s longer, and up to 10 s more for every 64 old addresses that drop packets. |
| [B3047](bugs/3047-match-revives-expired-holds.md) | Putting keys back from a backup lengthened holds | Fixed | A few bytes a group. |
| [B3046](bugs/3046-an-unproven-restore-exits-0.md) | The restore of a backup that lacked groups exited 0 | Fixed | A script that restores unproven backups on purpose must accept status 3. |
| [B3045](bugs/3045-a-later-write-without-an-earlier.md) | A restored second has a later write without an earlier one | Fixed | While the archive is on, each batch of a forwarder is 41 bytes longer, and a node compares those with the last. |
| [B3044](bugs/3044-history-time-has-the-change.md) | The time of a change during an election had that change | Fixed | None. |
| [B3043](bugs/3043-match-undoes-a-refund.md) | Undoing a deploy brought back tickets that had just been refunded | Fixed | The command takes about three seconds longer. |
| [B3042](bugs/3042-history-is-late-across-groups.md) | The history dated a write across groups too late | Fixed | The walk decodes every outcome, and keeps those that it wants. |
| [B3041](bugs/3041-an-expiry-under-a-feed-counts-as-a-change.md) | An expiry that a feed reported counted as a deletion | Fixed | None beyond that of B3040. |
| [B3040](bugs/3040-a-loan-counts-as-a-change.md) | A key that was only borrowed counted as changed | Fixed | The walk keeps the expiry of each matching key that has one. |
| [B3039](bugs/3039-torn-writes-unlisted-without-group-0.md) | No torn write was listed if group 0 was lost | Fixed | The command reads up to 256 more pieces of each survivor. |
| [B3038](bugs/3038-a-restart-dropped-what-the-archive-lacked.md) | A rolling restart dropped the writes that were held for the archive | Fixed | With the archive on, each checkpoint takes effect about 1.5 s later. |
| [B3037](bugs/3037-one-node-stopped-the-archive.md) | One node without its mount stopped the whole archive | Fixed | A new message between nodes, at format level 13. |
| [B3036](bugs/3036-off-dropped-the-last-writes.md) | Turning the archive off dropped writes, and exited 0 | Fixed | A script that turns off an archive which is behind now fails, and needs the flag. |
| [B3035](bugs/3035-keys-that-cannot-be-mixed.md) | Two keys that cannot be used together ended the archive | Fixed | A change of key is refused while some node that is up cannot write to the place. |
| [B3034](bugs/3034-the-label-expired.md) | A bucket's rule on old objects took the label | Fixed | One more small write about every 100 s, and as many more versions in a bucket that keeps them. |
| [B3033](bugs/3033-keys-made-after-at-stay-lost.md) | Undoing a deploy left out the keys that were made after `--at` | Fixed | The window is read twice if it has such keys. |
| [B3032](bugs/3032-a-first-request-did-not-wait.md) | # B3032. A login's first request did not wait out an outage | Fixed | None. |
| [B3031](bugs/3031-unlimited-patience-ended.md) | # B3031. Unlimited patience ended after 25 s in a minority | Fixed | A client with unlimited patience and no timeout stays at a node that never rejoins, until that is stopped. |
| [B3030](bugs/3030-a-paused-witness-blamed-the-node.md) | # B3030. Nodes that had paused took a running one for frozen | Fixed | That of the tallies. |
| [B3029](bugs/3029-a-stall-ends-a-worker.md) | # B3029. A stall of a second ended RQ's workers at a plain address | Fixed | A node opens a connection to each of its cell's nodes twice a second, while a job queue's write is over 0.35 s old. |
| [B3028](bugs/3028-a-restart-refused-others-writes.md) | # B3028. One node's restart made other nodes refuse honest writes | Fixed | That of the tallies. |
| [B3027](bugs/3027-a-drain-went-by-a-timer.md) | A planned restart ended a worker whose job began late in the drain | Fixed | A stop can take up to 5 s longer, where it took up to 2 s longer, if a connection has just taken an item and does not ask again. |
| [B3026](bugs/3026-a-worker-that-left-failed-another.md) | # B3026. A worker that left during its pop made another client's write fail | Fixed | An equal lone write waits for 0.25 s, for 3.5 s at a proxy. |
| [B3025](bugs/3025-a-resend-at-a-cluster-address-runs-twice.md) | A resend at a cluster address runs twice | **Open** | See its page. |
| [B3024](bugs/3024-a-killed-proxy-repeats-a-write.md) | A write runs twice if its proxy is killed | **Open** | See its page. |
| [B3023](bugs/3023-a-deleted-key-returns.md) | An item that is given back creates its deleted list again | Mostly fixed | Two small records a minute for each key that blocking pops take from, and a look for them in each `DEL` and `EXPIRE`. |
| [B3022](bugs/3022-a-stop-repeated-a-pipeline.md) | A planned stop made a pipeline run twice | Fixed | At a stop, a writer's last replies come up to 0.5 s late, and a bulk load keeps the process for up to 3 s. |
| [B3021](bugs/3021-a-stop-dropped-replies.md) | A stopping proxy closed before a busy client had read its reply | Fixed | A proxy or node whose pooled clients have just written takes up to 2 s longer to exit, with its plain port closed. |
| [B3020](bugs/3020-a-subscribers-pop-was-not-given-back.md) | A pop's reply was thrown away with a subscriber's messages | Fixed | None. |
| [B3019](bugs/3019-a-message-fell-between-the-parts-of-a-round.md) | A message fell between the parts of a round | Fixed | See its page. |
| [B3018](bugs/3018-a-pipelined-pop-was-not-given-back.md) | A pop behind a slow command was not given back | Fixed | One more system call for each connection that its client ends. |
| [B3017](bugs/3017-a-late-lpop-loses-its-item.md) | An LPOP commits after its client has left | Fixed | A program that discards an item with `LPOP`, and hangs up without the reply, may see that item again. |
| [B3016](bugs/3016-an-item-had-nowhere-to-go.md) | An item was dropped because its key had got another type | Fixed | A key appears that no client wrote. |
| [B3015](bugs/3015-overtime-removed-jobs-for-nobody.md) | Overtime removed jobs for nobody | Fixed | B788 is back for senders that cannot fetch a reply: a script that needs over a second, such as BullMQ's for 60,000 finished jobs, fails at every try. |
| [B3014](bugs/3014-a-stop-handed-over-a-job-and-hung-up.md) | A stopping proxy handed over a job and hung up | Fixed | Idle workers take no jobs during the drain. |
| [B3013](bugs/3013-a-healed-node-refuses-clients.md) | A node refuses clients after a cut has healed | Fixed | An idle connection ends once its machine has been silent for 5 to 22 s. |
| [B3012](bugs/3012-a-rush-outlasts-its-load.md) | A storm of handshakes outlasts its rush | Fixed | An overloaded node admits new connections more slowly. |
| [B3011](bugs/3011-a-reply-waited-out-the-rush.md) | # B3011. In a rush, a committed sale's reply was held back for seconds | Fixed | A connection that pipelines now has separate goes for its replies and its input. |
| [B3010](bugs/3010-warm-pools-are-taken-for-a-flood.md) | Warm pools are taken for a flood | **Open** | See its page. |
| [B3009](bugs/3009-spare-connections-fail-requests.md) | Spare connections fail requests | Fixed | Strangers can keep their allowance full at no effort, and each newcomer then closes one of them. |
| [B3008](bugs/3008-an-urgent-byte-stalled-a-connection.md) | A byte of urgent data stalled its connection | Fixed | None for other connections. |
| [B3007](bugs/3007-a-forwarder-uses-up-files.md) | A plain address uses up its node's files | Fixed | Where files are few or nodes are many, a greedy client can delay others that share its link. |
| [B3006](bugs/3006-a-rush-ran-a-resend-twice.md) | In a rush, a write that was resent at the next node ran twice | Fixed | See B3011. |
| [B3005](bugs/3005-shrunk-collections-kept-their-memory.md) | Collections that had shrunk kept their memory | Fixed | `go test ./internal/core/kv/tree -run xxx -bench Churn -benchmem` puts one element of 110 bytes and removes another. |
| [B3003](bugs/3003-a-shrunk-container-went-unseen.md) | A container that had shrunk went unseen | Fixed | A few small files are read each second. |
| [B3000](bugs/3000-a-frozen-slot-outgrew-the-container.md) | A frozen state outgrew the container | Fixed | See its page. |
| [B2411](bugs/2411-a-takeover-ended-too-soon.md) | `restore --take-over` ended before all nodes served the old clients | Fixed | The command asks each node once more. |
| [B2410](bugs/2410-dev-took-an-exported-login.md) | `tappet dev` failed in a shell that had exported a login | Fixed | None. |
| [B2362](bugs/2362-an-original-arrives-after-a-cut.md) | A write that a cut has held up runs after its copy | **Open** | The forwarder has never seen it before. Probes of idle connections could cure the longer cuts, and are not built. |
| [B2364](bugs/2364-a-late-reply-ended-a-doubt.md) | A late reply ended the doubt about the rest of its pipeline | Fixed | None. |
| [B2363](bugs/2363-a-stop-settled-lost-replies.md) | A node that stopped settled writes whose replies were lost | Fixed | Each such write can cost one needless error. |
| [B2220](bugs/2220-a-tally-is-settled-too-soon.md) | A write ran twice if its tally was settled before its client was done with it | Fixed | A write that changes nothing takes a commit at a plain address, and equal writes wait or fail for 12 s after a node has died. |
| [B2300](bugs/2300-a-stop-cut-a-pipeline-between-pieces.md) | A node that was told to stop cut a pipeline between two pieces | Fixed | A client that has just written waits 0.25 s for its last reply from that node. |
| [B2290](bugs/2290-a-cut-carried-an-old-standby-lag.md) | A cut carried an old value of standby-lag | Fixed | A change of the setting can cost one cut. |
| [B2291](bugs/2291-start-missed-a-new-key.md) | `standby start` missed a key that had just been written | Fixed | One more question to each node. |
| [B2360](bugs/2360-a-new-standby-served-its-pairs-clients.md) | A new standby served its pair's clients for a moment | Fixed | None. |
| [B2361](bugs/2361-a-checkpoint-cut-the-list-short.md) | A checkpoint often cut the list of lost writes short | Fixed | A primary keeps up to 5 s more log on its disks. |
| [B2084](bugs/2084-late-markings-renewed-a-permit.md) | Late markings let a node serve beyond standby-lag | Fixed | A primary stops 0.25 s sooner, and a node that starts waits that much longer. |
| [B2085](bugs/2085-a-lagging-replica-listed-nothing.md) | A replica that lagged could say that no write was lost | Fixed | None. |
| [B2080](bugs/2080-an-old-primary-served-again.md) | An old primary served again after it had heard of the new one | Fixed | None. |
| [B2081](bugs/2081-a-step-from-logs-that-were-given-up.md) | A late step of a handoff emptied a slot after a promotion | Fixed | A step is one byte longer. |
| [B2082](bugs/2082-a-standby-brought-a-retired-group-back.md) | A standby brought a retired group back, and its controller crashed | Fixed | Such an old primary cannot be the standby. |
| [B2083](bugs/2083-a-list-left-out-what-it-had.md) | An incomplete list of lost writes left out entries that it still had | Fixed | An incomplete list may have a few changes from before the cut. |
| [B1931](bugs/1931-a-reset-passes-for-a-timeout.md) | A client that closes with a reset is taken to have timed out | **Open** | The kernel sends the same reset for an unread reply, and an error does less harm than a double write. |
| [B1821](bugs/1821-a-reply-is-lost-on-its-way.md) | An item is lost if its reply is lost on the way to its client | **Open** | The cluster sees the same if the worker has read the job. |
| [B1614](bugs/1614-a-pop-commits-after-its-client-left.md) | A pop that committed after its client had timed out lost its item | Fixed | The item comes back by a write of its own, so later items can pass it. |
| [B711](bugs/711-errors-harmed-job-queues.md) | The proxy's errors harmed job queues that would have waited | **Open** | A group must forget in the end. The replies of pops and of patient writes are now kept for 15 minutes, through restarts and moves. [No server can cure the rest](incurable.md#b711-a-group-forgets-a-write-in-doubt). |
| [B1730](bugs/1730-a-reply-crosses-a-timeout.md) | A pipeline runs twice if its last reply crosses its client's timeout | **Open** | It is fixed unless a load balancer acknowledges the reply, which [no server can see through](incurable.md#b1730-and-b1788-what-is-left-of-a-resent-pipeline). |
| [B1788](bugs/1788-a-pipeline-in-pieces-runs-twice.md) | The start of a pipeline runs twice if it was answered before the rest was sent | **Open** | It is fixed for up to 32 pieces, at 1 KiB for each connection. [A cure of the rest](incurable.md#the-cure-of-b1788-was-tried-and-the-argument-stands-after-all) refuses honest writes on a healthy cluster. |
| [B1830](bugs/1830-a-hidden-end-let-a-copy-run.md) | A long pipeline ran twice if the end of its connection was stuck behind it | Fixed | An equal volley begins 0.1 to 1.2 s later. |
| [B1831](bugs/1831-untaken-writes-ran-twice.md) | Writes that were yet to be taken ran beside their copies | Fixed | Calls that follow the copy of a very long pipeline at once can get `UNCERTAIN`. |
| [B1301](bugs/1301-messages-lost-before-an-upgrade-is-finished.md) | Until an upgrade is finished, a failover loses messages with no sign | Fixed | A running cluster of 1.0 must pass through 1.1.0. |
| [B1650](bugs/1650-a-woken-leader-confirms.md) | A leader that wakes from a pause confirms an UNSUBSCRIBE too soon | Fixed | An UNSUBSCRIBE takes one more read, and waits out an outage of its channel's group. |
| [B1651](bugs/1651-a-follower-confirms.md) | A follower that stands in confirms an UNSUBSCRIBE too soon | Fixed | Such an UNSUBSCRIBE waits until the follower hears of the commit. |
| [B1652](bugs/1652-reset-drops-messages.md) | RESET drops the messages that are on their way | Fixed | Every RESET waits for the replies before it. |
| [B1482](bugs/1482-a-pipeline-passes-waits-between-tries.md) | A pipeline could still pass waits that were between their tries | Fixed | A wait whose try has run out can be told so up to 500 ms later. |
| [B1373](bugs/1373-a-slow-return-reorders-a-feed.md) | A borrowed key's entry in a feed can follow that of a later write | Fixed | A write that changes a borrowed key of a feed locks its home's keys for one more commit, or for as long as a lender is stopped. |
| [B970](bugs/970-given-up-nodes-serve.md) | Nodes that were given up serve until they hear from the cluster | **Open** | To the nodes, it looks like a start in which they must serve. |
| [B971](bugs/971-half-a-journey.md) | A recovery can keep half of a write across groups | **Open** | To the survivors, it looks like a write that had no other part. |
| [B1028](bugs/1028-a-write-outlived-its-client.md) | A write that was resent at another node ran twice | Fixed | A plain address gives a write an error after 0.8 s, where it waited for 1.7 s. |
| [B1840](bugs/1840-a-frozen-node-warns-nobody.md) | A write ran twice if its node froze, and its client resent it at another | Fixed | A node whose plain address takes writes spends 3 to 6% of its CPU time on it. |
| [B1841](bugs/1841-a-copy-outruns-its-warning.md) | A write ran twice if its node was killed, and its client resent it at once | Fixed | Writes at plain addresses wait for up to 0.3 s when a node dies. |
| [B2010](bugs/2010-no-witness-speaks-in-time.md) | A write runs twice if its node stops, and no witness speaks for it in time | Fixed | Writes at plain addresses cost more, and one that another node has had within 3 s takes two commits. |
| [B2012](bugs/2012-a-witness-overruled-its-node.md) | A long pipeline ran twice, because a witness vouched for a client that had gone | Fixed | An equal write can get one more needless `UNCERTAIN`. |
| [B2011](bugs/2011-a-short-mark-hid-a-warning.md) | A pipeline ran twice if a short mark hid another node's warning of it | Fixed | Such a copy may be held for up to 0.4 s before it is refused. |
| [B1303](bugs/1303-an-overdue-message-was-overtaken.md) | An overdue message could be overtaken at another address | Fixed | Such a script gets UNCERTAIN if its channel has no leader in time. |
| [B1362](bugs/1362-time-repeats-if-clocks-differ.md) | TIME can repeat or go back | Fixed | `TIME` is refused until the clocks catch up, or an operator resets it. |
| [B9](bugs/09-pipeline-order.md) | A pipelined request overtook one that its client would resend | **Open** | No node can stop a client from reordering its own commands. |
| [B104](bugs/104-the-pool-of-replies.md) | Slow readers at many addresses had everybody's larger replies refused | **Open** | A slow reader can lose the replies of its writes. One that is owed a popped item is spared, and can still keep the pool. |
| [B46](bugs/46-put-back.md) | Groups were left a voter short by a node that could have caught up | **Open** | It needs messages that are routed by replica, and not by node. |
| [B788](bugs/788-stalled-jobs-stay-stuck.md) | BullMQ's own scripts passed the limits at every try | **Open** | It is fixed up to the 9 MiB of one entry. More needs a transaction that spans entries, which was not tried. |
| [B1654](bugs/1654-an-even-cut-keeps-subscribers.md) | A node in the minority of only some groups keeps their subscribers | Fixed | While a group is stopped, a node closes its channels' subscribers every 15 s. |
| [B1616](bugs/1616-patterns-overflow-a-tap.md) | Large messages that fit many patterns close prompt subscribers | **Open** | It needs a new form of message between nodes. No fix has been tried. |
| [B1367](bugs/1367-feeds-that-all-find-room.md) | Feeds that are declared at the same moment can all find room | **Open** | No fix has been tried. |
| [B1371](bugs/1371-writes-outrun-the-moves.md) | A quick load gets OOM while another cell has room | **Open** | No fix has been tried. |
| [B963](bugs/963-a-hold-grows-as-it-changes-groups.md) | A hold grows each time that it is renamed into another group | **Open** | The clocks cannot tell a slow letter from a slow answer. |
| [B97](bugs/97-a-backlog-of-large-reads.md) | The Go client refuses a fixed backlog of large reads, and the small writes beside it | **Open** | No attempt has given a safe fix. |
| [B106](bugs/106-padded-scans.md) | A few connections with commands of 8 MB hold up others' large writes | **Open** | No attempt has given a safe fix. |
| [B30](bugs/30-a-full-follower.md) | In a cell of nine a node held five times its limit, and retry records kept their memory for minutes | **Open** | It needs a replica that can drop its old copy first. |
| [B119](bugs/119-a-rush-at-a-starved-node.md) | A node that is short of CPU keeps a rush of new connections waiting | **Open** | No attempt has given a safe fix. |
| [B37](bugs/37-slow-disks-and-links.md) | Evenly slow disks or links broke failover | **Open** | What is left is the critical path of a start and an election. |
| [B39](bugs/39-queues-feed-themselves.md) | Queues fed themselves | **Open** | What is left is at the limit of what the links carry. |
| [B40](bugs/40-large-writes.md) | One large write on thin links was never stored, and stopped other groups | **Open** | A majority cannot commit without the entries that it lacks. |
| [B65](bugs/65-sixteen-snapshots-at-a-time.md) | Three of five, two of them behind, needed over 6 s on long links | **Open** | It was shortened, but one run of 30 still misses the 5 s. |
| [B922](bugs/922-journeys-share-a-connection.md) | Journeys overload a connection that many callers share | **Open** | A partial fix reordered writes, and was undone. |
| [B923](bugs/923-crowd-borrows-one-key.md) | A crowd that borrows one key gets UNCERTAIN | **Open** | A cure needs replies that can pass one another. |
| [B924](bugs/924-script-flood-starves-callers.md) | A flood of one script times out its other callers | **Open** | The forwarder's part is fixed. A leader cannot tell a quick caller from the others until it has run one of its calls. |
| [B720](bugs/720-a-wait-outlasted-its-timeout.md) | A wait was answered long after its timeout | **Open** | Its fix lost popped items (B1181). No other has been tried. |
| [B1360](bugs/1360-a-slow-move-is-overtaken.md) | A blocked move whose loan takes over 500 ms can be overtaken | **Open** | See its page. |
| [B1411](bugs/1411-slow-subscriptions-that-did-not-catch-up.md) | Three kinds of slow subscription did not catch up | Fixed | The subscriptions that wait at one address keep 8 MiB of copies at most. |
| [B1413](bugs/1413-a-lent-key-holds-up-its-neighbours.md) | Requests for a lent key make a forwarder's healthy writes fail | Fixed | A node now answers a forwarder's batches in any order. Nodes of 1.1.0 still do not. |
| [B58](bugs/58-unreached.md) | A node that clients cannot reach kept its groups | **Open** | The Go client and the proxy go round, but a stock cluster client cannot. |
| [B1384](bugs/1384-disks-that-are-slow-by-turns.md) | Disks that are slow by turns move leaders every few seconds | **Open** | It conflicts with the promise that a slow leader gives way. |
| [B1581](bugs/1581-a-taker-without-gossip.md) | Slots wait if their taker's next leader has no gossip | Fixed | One step carries a map, until the refusals end. |
| [B1368](bugs/1368-scrubs-left-out-retry-records.md) | Replicas did not compare their retry records | **Open** | The rest could differ for good after an upgrade, and raise false alarms. |
| [B1369](bugs/1369-unknown-sizes-after-a-start.md) | A node that had just started took leaderless groups for empty | Fixed | Moves and splits can begin up to 5 s later after a start. |
| [B1661](bugs/1661-a-stopped-group-slows-a-feed.md) | While another group is stopped, writes to a healthy train's feed wait | Fixed | The whole fix of B1373 removed the wait. |
| [B31](bugs/31-strangers-outside-their-allowance.md) | Strangers took memory and time that their allowance did not count | Fixed | A node that is both starved and flooded can keep its groups at a wait that is longer by up to 200 ms for each core, and 800 ms at most. A group that stalls is still given up. |
| [B103](bugs/103-a-frame-put-back.md) | A log file that was put back stopped a single node | Fixed | Such a start has a few more syncs, and needs room for them. If it dies between the frame and the list, a file that is put back still stops it. |
| [B121](bugs/121-jitter-and-snapshots.md) | Jitter shrinks a snapshot's window | Fixed | Queues are longer where several senders share a link, or a thin link has jitter. These are medians of 20 seeds on the tests' model of a link. |
| [B124](bugs/124-hand-overs-and-holds.md) | hand-overs made holds end late | Fixed | An outage now lengthens a hold by up to 500 ms less. A hand-over needs one entry fewer. |
| [B131](bugs/131-a-file-in-the-hollow.md) | A log file that is put back into a hollow keeps a lost group stopped | Fixed | None. |
| [B160](bugs/160-a-directory-from-the-image.md) | A copy goes unnoticed in a directory that came with the machine's image | Fixed | If the files of so many nodes are put back after a reboot that the rest are no quorum, the cluster needs `vouch --force`, where it used to serve unasked. |
| [B222](bugs/222-acknowledgements-woke-consumers.md) | Every write to a stream ran its blocked consumers again | Fixed | One more lookup for each changed element of a key that is waited for. |
| [B450](bugs/450-a-coloured-event.md) | The checker skipped a coloured event of a Jepsen log | Fixed | The log of a test that died may have to lose some of its last lines before it is read. |
| [B510](bugs/510-the-only-one-that-can-win.md) | A leader stepped down though only it could win | Fixed | A replica with no leader keeps one more message. A stalled leader that nobody can replace is elected again half a second sooner. |
| [B512](bugs/512-a-group-that-is-never-founded.md) | A split never ended if its new group lost half of its founders | Fixed | Each such failure uses up a group's number, as a merge does. |
| [B630](bugs/630-a-leader-resigned-though-it-was-needed.md) | A leader resigned though every vote was needed | Fixed | A slow leader keeps such a group until its suspects have caught up, or it can hand the group over. |
| [B700](bugs/700-a-stop-threw-away-popped-items.md) | A planned stop threw away popped items | Fixed | A stop takes one more commit. If the group cannot commit during the stop, the item can still be lost. |
| [B701](bugs/701-a-pop-whose-reply-had-no-room.md) | A pop committed though its reply was dropped | Fixed | A forwarder may hold 128 MiB more, and the pops that were on their way. Slow readers can make others' pops and scripts wait. A reply without room crosses the network up to three times, and is `UNCERTAIN` if the command's time runs out meanwhile. |
| [B702](bugs/702-a-pop-gave-up-before-its-timeout.md) | A blocking pop gave up before its own timeout | Fixed | In an outage, `BLPOP q 0` waits and gets no error. |
| [B703](bugs/703-a-token-forgot-a-large-item.md) | A token forgot a popped item of over 4 KiB | Fixed | A large popped item is written to the log a second time. The pieces took memory for 30 to 60 s, which was B920, and its fix has replaced them. |
| [B704](bugs/704-a-pipeline-had-no-deadline.md) | A command that waited in a pipeline had no deadline | Fixed | The part of a go-redis pipeline that has not begun after 1.6 s gets `NOTDONE`. |
| [B705](bugs/705-a-burst-closed-connections.md) | A burst of large writes closed connections whose writes had run | Fixed | In a burst of over 128 MiB, some large commands get `TRYAGAIN` or `NOTDONE`. While a client is held back, its healthy connections are slow too, and its pops and scripts wait. |
| [B706](bugs/706-evalsha-without-its-text.md) | A pipeline was reordered around a script that the forwarder lacked | Fixed | A script must be loaded at each forwarder, as clients do after `NOSCRIPT`. |
| [B707](bugs/707-a-pipeline-passed-a-waiter.md) | A forwarded pipeline passed a blocked client | Fixed | Such a batch runs twice at the leader. |
| [B708](bugs/708-a-write-broke-the-ticket-after-it.md) | A write broke the ticket that was pipelined after it | Fixed | `WATCHTICKET` takes a round trip of its own. |
| [B709](bugs/709-large-writes-had-no-deadline.md) | Large writes that were shut out had no deadline | Fixed | An overload of large writes now gives errors after 1.6 s. |
| [B710](bugs/710-redis-rb-resent-after-a-second.md) | redis-rb resent writes after one second | Fixed | Such a connection gets an error in a failover of over 0.85 s. That includes redis-rb 4, and `redis-cli` when you type in lower case. |
| [B712](bugs/712-a-proxy-knew-only-its-first-nodes.md) | A proxy asked only its first nodes about new logins | Fixed | The proxy has one more idle client. |
| [B713](bugs/713-waiters-use-up-files.md) | Each forwarded wait took a file that nobody counted | Fixed | At the limit, a blocking command is refused even if it would not have had to wait. |
| [B714](bugs/714-a-detour-hid-noscript.md) | A detour hid `NOSCRIPT` | Fixed | A ticket ends in `+`, which says that the node takes this form. With a leader of release 1.0 the answer is still `UNCERTAIN`. |
| [B715](bugs/715-a-plain-address-did-not-go-round.md) | A plain address did not go round a cut link | Fixed | None. |
| [B716](bugs/716-a-minority-kept-its-waiters.md) | A plain address in a minority kept its blocked clients | Fixed | It lost items, until B1026 gave a recalled pop longer. Since B711, a pop that is in doubt is not sent away at all. |
| [B717](bugs/717-a-client-forgot-the-other-nodes.md) | A Go client with one address forgot the other nodes | Fixed | Each client sends `CLUSTER NODES` once a minute. |
| [B718](bugs/718-a-lent-key-held-up-its-group.md) | Requests for a lent key held up the rest of its group | Fixed | In an election of over 0.3 s, the group's own batches are sent once more. |
| [B719](bugs/719-forgotten-flows-failed-requests.md) | Each connection that a firewall had forgotten failed a request | Fixed | There is one `PING` in the same packet as the first call after a pause. |
| [B721](bugs/721-a-resent-pop-slept.md) | A resent pop slept though its token had an item | Fixed | The resend may wait for half a second. |
| [B722](bugs/722-feed-drops-changes.md) | A feed has every change to a borrowed key | Fixed | A Return is a few bytes longer. It takes effect at format level 11, once the upgrade is finished. |
| [B723](bugs/723-negative-slot.md) | A run of slots that ends outside the slots is refused | Fixed | None is known. |
| [B724](bugs/724-unchanged-field.md) | A write of an unchanged hash field breaks a watch | Fixed | Such writes are logged, and a feed reports those to hashes. |
| [B725](bugs/725-half-a-transaction.md) | A limit that scripts share undoes their whole transaction | Fixed | `EXEC` then gets one error, and no array. |
| [B726](bugs/726-failed-watch.md) | A WATCH that was turned away counts for all its slots | Fixed | None is known. |
| [B727](bugs/727-script-in-two-steps.md) | A script's changes reach a feed as one step | Fixed | It takes effect at format level 11, once the upgrade is finished. |
| [B728](bugs/728-xread-dollar.md) | XREAD with $ on a lent stream gets no earlier entry | Fixed | None is known. |
| [B729](bugs/729-blmove-passed-over.md) | The oldest blocked client was passed over if its BLMOVE crossed groups | Fixed | A command on a list waits while a woken move borrows, which is about one commit for each such move, and up to about 1 s in all if the lender is down. A short pipeline that wakes one takes a round trip for each command. |
| [B730](bugs/730-late-expiry.md) | A borrowed key's expiry does not read late | Fixed | Lenders send their time from format level 11. |
| [B731](bugs/731-move-for-a-gone-client.md) | A move across groups takes nothing for a client that has gone | Fixed | None is known. |
| [B732](bugs/732-huge-return.md) | Owed expiries no longer swell a Return | Fixed | Such a request waits for those reports, and may get `TRYAGAIN`. |
| [B733](bugs/733-block-never-ends.md) | A blocked read times out while its stream keeps being borrowed | Fixed | None is known. |
| [B734](bugs/734-read-across-groups-starves.md) | At round trips of 200 ms, a read across groups never succeeded beside one writer | Fixed | On slow links, reads of busy keys lock them sooner. Beyond round trips of about 220 ms, such a read gets `TRYAGAIN` once. |
| [B735](bugs/735-lent-key-never-comes-back.md) | Borrowed keys stayed locked while one leader could not reach another cell | Fixed | While a group is silent, each node that has letters for it makes up to 20 searches a second, of about 25 messages each. A large letter makes the next search wait longer. |
| [B736](bugs/736-oom-for-deletes.md) | Deletes of borrowed keys work at the memory limit | Fixed | None is known. |
| [B737](bugs/737-copied-hold.md) | Copying a borrowed key does not lengthen its life | Fixed | None is known. |
| [B738](bugs/738-sort-pattern.md) | SORT follows its key's tag in a transaction across slots | Fixed | That takes a further round of borrowing. |
| [B739](bugs/739-script-never-runs.md) | Two kinds of script with undeclared keys could never run | Fixed | A few more scripts count as using any slot, and so run alone on their connections. |
| [B740](bugs/740-journeys-in-a-partial-split.md) | With three broken links, a third of the journeys between two leaders failed | Fixed | While two leaders are cut off from each other, a letter is sent three times and not twice. |
| [B741](bugs/741-recover-drops-moved-slots.md) | `recover` deleted slots that its survivor held | Fixed | A plan copies each stopped group once in its source's memory. Every node that is up must run this release. |
| [B742](bugs/742-salvage-takes-lost-history.md) | Salvage preferred the logs of nodes that had been given up | Fixed | A recovered group's term takes two more bytes in each message. |
| [B743](bugs/743-restore-resumes-past-lost-keys.md) | A restore that resumed after `recover` skipped keys | Fixed | A restore makes two more requests of each group. |
| [B744](bugs/744-recovered-giver-takes-writes.md) | A recovered group acknowledged writes for slots that it had given away | Fixed | By the size of the structure, a mark takes about 300 bytes, so up to 5 MB for each replica of a recovered group. |
| [B745](bugs/745-recover-ignores-newer-backup.md) | `recover` used a log that was older than the backup | Fixed | The group is closed while it is filled. |
| [B746](bugs/746-refill-discards-survivor.md) | A refill discarded writes that a survivor held | Fixed | The handoffs are made a second time. |
| [B747](bugs/747-stale-node-deletes-last-copy.md) | A node that had missed a merge deleted the last copy of the merged groups | Fixed | Such a node keeps the memory while any group is stopped. |
| [B748](bugs/748-salvage-ignores-last-copy.md) | Salvage left out the last copy of merged groups | Fixed | An unproven backup may be larger. |
| [B749](bugs/749-rerun-gives-up-survivor.md) | A second run of `recover` gave up a survivor | Fixed | A second loss during a recovery needs the flag. |
| [B750](bugs/750-bad-block-reused.md) | A snapshot file that scrubbing had condemned was reused | Fixed | Such a node reads each snapshot once more, until it restarts. |
| [B751](bugs/751-given-up-nodes-serve.md) | Nodes that `recover` had given up never exited | Fixed | A hello has one more field, which earlier releases ignore. |
| [B752](bugs/752-copy-counts.md) | A copy that first started without its log forgot that it was a copy | Fixed | The identity file has one more field, which earlier releases ignore. |
| [B753](bugs/753-token-runs-twice-after-recover.md) | A token was applied twice across a recovery | Fixed | A write that waited through the outage gets `UNCERTAIN`. A recovery is up to 30 s later if it is run that soon after some node went down or came up. |
| [B754](bugs/754-differing-replica-serves.md) | A replica that was known to differ went on serving | Fixed | If only that replica could be elected, the group waits. |
| [B755](bugs/755-founders-old-directory.md) | A founder's old directory served without asking its seeds | Fixed | A single node with silent seeds starts up to 7 s later. One that is upgraded from a release before 1.0 needs `tappet node vouch` once. |
| [B756](bugs/756-plan-counts-too-few-keys.md) | The plan of `recover` counted too few keys | Fixed | It shares the copy that 741 needs. |
| [B757](bugs/757-renamed-after-moving-back.md) | Directories that had been moved back became copies when they were renamed | Fixed | Nothing. |
| [B758](bugs/758-read-only-disk-stays-up.md) | A node whose disk had turned read-only waited for room for ever | Fixed | A write error that would have passed now costs a restart. |
| [B759](bugs/759-feed-without-stream.md) | A feed that has lost its stream begins another | Fixed | None is known. |
| [B760](bugs/760-recovered-map-crashes-node.md) | A recovered map with fewer groups made a node panic | Fixed | That node must be wiped and join again. |
| [B761](bugs/761-lost-nodes-old-gossip.md) | The old gossip of lost nodes overruled the recovered groups | Fixed | Nothing. |
| [B762](bugs/762-restore-closes-live-groups.md) | `restore` closed a live group after an interrupted `recover` | Fixed | A restore makes one more request of each group. |
| [B763](bugs/763-recover-leaves-groups-closed.md) | `recover` reported success, and left groups closed for good | Fixed | That case needs a backup. |
| [B764](bugs/764-recover-hangs-on-copies.md) | `recover` founded groups that could elect no leader | Fixed | None. |
| [B765](bugs/765-taken-for-a-copy.md) | A node that had been moved took its own directory for a copy | Fixed | Nothing. |
| [B766](bugs/766-far-backup-never-ends.md) | A cluster of 200 groups could not be backed up from far away | Fixed | Nodes of the earlier release are frozen more slowly than before. |
| [B767](bugs/767-false-damage-at-stop.md) | A node that stopped during a scrub reported damage | Fixed | Nothing. |
| [B768](bugs/768-comment-after-tab.md) | A comment after a tab became part of a path | Fixed | Nothing. |
| [B769](bugs/769-restore-on-lossy-links.md) | A restore never finished on links that lose packets | Fixed | A few requests after an election are smaller. |
| [B770](bugs/770-single-node-names-wrong-file.md) | A single node named a sound file as the damaged one | Fixed | Nothing. |
| [B771](bugs/771-profile-holds-exit.md) | A running profile held up a node's exit | Fixed | Nothing. |
| [B772](bugs/772-partial-backup-after-merge.md) | `backup --partial` saved nothing soon after a merge | Fixed | Nothing. |
| [B773](bugs/773-lost-nodes-become-founders.md) | A waiting split founded its groups on nodes that had been given up | Fixed | Nothing. |
| [B774](bugs/774-time-defeats-a-rate-limiter.md) | A rate limiter admitted twenty times its limit | Fixed | None. |
| [B775](bugs/775-script-passes-for-notdone.md) | A script that had written could answer NOTDONE | Fixed | None. |
| [B776](bugs/776-argv-remembers-other-scripts.md) | A script's reply depended on earlier scripts | Fixed | A script that passes `KEYS` or `ARGV` to a function makes two more tables in each run. |
| [B777](bugs/777-lua-powers-differ.md) | Rounded powers, logarithms and angles differed from Redis's | Fixed | A fractional power takes about 1.2 µs, and an angle a few, where Go's took a few hundredths. |
| [B778](bugs/778-starting-node-serves-other-cluster.md) | A starting node served another cluster's clients | Fixed | None. |
| [B779](bugs/779-weak-mode-hangs-the-cluster.md) | One read-only script hung the whole cluster | Fixed | In a script with metatables, `t[k] = v` takes two more calls, reads `k` before it computes `v`, and does not name `t` in an error. |
| [B780](bugs/780-script-outlasts-its-time.md) | A script could run for ten seconds | Fixed | `string.format` is slower with over 31 values. |
| [B781](bugs/781-scripts-pass-the-memory-bound.md) | Scripts took a process far past its bound on memory | Fixed | Each call of a script updates a map twice. |
| [B782](bugs/782-empty-node-answers-oom.md) | A reader could make an empty node answer OOM | Fixed | Compiling makes one empty Lua state more. |
| [B783](bugs/783-pubsub-stops-scans.md) | PUBSUB CHANNELS stopped every scan of a node | Fixed | A flood of searches gives other searches `TRYAGAIN`. |
| [B784](bugs/784-demoted-user-pops.md) | A blocked pop ran after its user was made read-only | Fixed | None. |
| [B785](bugs/785-stranger-outstays-proxy.md) | A stranger stayed at a proxy for minutes | Fixed | None. |
| [B786](bugs/786-owed-crowd-stalls.md) | Work on expired keys was not counted | Fixed | The first write to a crowd in each entry sorts it into parties, which takes about a millisecond. By the counts, `RANDOMKEY` or `KEYS` gets `ERR` if it has to pass some 4,000,000 expired keys, until they are swept. |
| [B787](bugs/787-comparisons-stall-a-node.md) | Long comparisons, `FEED` and blocked readers were not counted as work | Fixed | Such requests get `ERR`. By the counts, a request to a slot with 128 feeds may write about a quarter fewer keys. |
| [B789](bugs/789-rq-cleanup-kills-workers.md) | RQ's own cleaning passed the limit on work, and ended its workers | Fixed | See B788. |
| [B790](bugs/790-reader-never-resumes.md) | A reader with no COUNT never resumed once it was 16 MiB behind | Fixed | Such a read walks its entries twice. |
| [B791](bugs/791-proxy-memory.md) | Slow readers made a proxy hold 2 GB, and a node's two addresses together pass its bound | Fixed | A reply of over 64 KiB takes a lock each time that it doubles. |
| [B792](bugs/792-log-bytes-fills-memory.md) | With a large --log-bytes, a nearly empty node answered OOM | Fixed | A larger `--log-bytes` no longer spares a lagging follower a snapshot. |
| [B793](bugs/793-rough-trim-refused.md) | Trimming with ~ passed the limit on work | Fixed | None. |
| [B794](bugs/794-scan-cannot-pass-a-long-member.md) | A scan with a pattern could not get past a long member | Fixed | None. |
| [B795](bugs/795-lua-refuses-what-redis-runs.md) | Lua refused what Redis runs | Fixed | `string.sub`, `string.byte` and the `math` functions take one more call. An error in arithmetic with a string no longer names the variable. |
| [B796](bugs/796-an-import-made-its-source-evict.md) | An import made its source evict keys, and called both sides equal | Fixed | One more round trip to the source for each read of a string, and two for a collection. A cache that evicts by itself is copied, but the import exits 1. |
| [B797](bugs/797-replace-deleted-the-targets-keys.md) | `import --replace` deleted the target's own keys | Fixed | None. |
| [B798](bugs/798-script-messages-time-out.md) | Messages of successful scripts timed out in the relay | Fixed | Such a pipeline goes no faster than its messages, so its last replies can take over 2 s. |
| [B799](bugs/799-a-lost-tap-was-hidden.md) | Subscribers missed messages without end when a leader hung up on their forwarder | Fixed | Modest subscribers are closed together with greedy ones of the same user and address. So are those whose leader restarts and leads again. |
| [B800](bugs/800-a-line-joined-to-a-cut-one.md) | A disk that was full for a moment made the ledger lose a sale | Fixed | None. |
| [B801](bugs/801-a-hole-in-the-ledgers-first-run.md) | A crash in the ledger's first run left a hole that was never reported | Fixed | New feeds need further syncs of the cursor, each shared by up to 32 of them. |
| [B802](bugs/802-an-import-from-a-stale-replica.md) | An import from a replica that had lost its master said "verified" | Fixed | An import from a replica waits for an idle master's next ping, which comes every 10 s. |
| [B803](bugs/803-full-node-drops-messages.md) | A full node dropped the messages of successful transactions | Fixed | All of the slot's subscribers are closed, and so are those of patterns. |
| [B804](bugs/804-desks-took-any-reply-for-success.md) | The Node and Python desks took any truthy reply for success | Fixed | None. |
| [B805](bugs/805-ended-was-said-of-a-sold-seat.md) | The Node desk said Ended of a seat that was sold | Fixed | None. |
| [B806](bugs/806-the-recipe-broke-a-customers-limit.md) | The manual's recipe let a customer pass her limit | Fixed | Applications that copied the recipe should copy it again. |
| [B807](bugs/807-an-imported-list-with-holes.md) | An import showed a list with holes | Fixed | The source reads each large key and each stream three times, and not twice. |
| [B808](bugs/808-watch-followed-another-prefix.md) | `Desk.Watch` stayed silent on the feed of another prefix | Fixed | One more round trip for each whole train. A watcher who may only read, or whose feed has a longer prefix, needs nodes of this release. |
| [B809](bugs/809-watch-showed-half-a-party.md) | `Desk.Watch` showed half a party as free | Fixed | One pass over the train's keys for each update that has an expiry. |
| [B810](bugs/810-an-absent-key-was-made-permanent.md) | The Go client said that it had made an absent key permanent | Fixed | One more lookup for that call. |
| [B811](bugs/811-two-restores-shared-an-era.md) | Two restores could share an era | Fixed | An era that is ahead of the clock moves up to three days further ahead. |
| [B812](bugs/812-celery-result-never-comes.md) | After one kill, a Celery caller went on waiting for a stored result | Fixed | The design has the costs. |
| [B813](bugs/813-one-huge-element-ended-an-import.md) | One huge element ended a whole import | Fixed | None. |
| [B814](bugs/814-patterns-stopped-publishing.md) | One subscriber's patterns made everybody's publishing fail | Fixed | The new limit on patterns. One user's costly patterns get others' patterns closed too, with those users' subscriptions to the same slot at the same address, and make the count that `PUBLISH` returns too low. |
| [B815](bugs/815-feeds-were-listed-one-group-at-a-time.md) | The ledger asked one group after another | Fixed | While a group is stopped, each listing waits out the client's timeout of 10 s. |
| [B816](bugs/816-a-ledger-of-large-values-fell-behind.md) | A ledger of large values never caught up | Fixed | None. |
| [B817](bugs/817-the-ledger-took-no-detour.md) | `tappet changes` printed nothing while one leader was out of its reach | Fixed | None. |
| [B818](bugs/818-oom-with-room.md) | A move no longer causes a false OOM | Fixed | None is known. |
| [B819](bugs/819-one-clock-dates-streams.md) | One wrong clock dated streams and scripts once another node was stopped | Fixed | A leader sorts its voters' clocks once in each turn that has a request. It used to do so only for tokens, scripts and streams. |
| [B820](bugs/820-the-proxys-own-clock.md) | The proxy answered `TIME` from its own clock | Fixed | A forwarder of a cluster without users now asks for one greeting a second, as one with users always did. |
| [B821](bugs/821-scan-misses-change.md) | A node's `SCAN` missed one change of its slots in about 500,000 | Fixed | A scan of one node fails with a clear error if the node restarts midway, even if it has the same slots again. Scans by slot, and those on plain addresses, go on as before. |
| [B822](bugs/822-a-seat-taken-by-turns.md) | The controller looped for ever while a zone was down | Fixed | None was seen. A substitute that holds one replica more than another node now keeps its seat. |
| [B823](bugs/823-a-handoff-over-a-cut-link.md) | One cut link during a split stopped a range of slots for as long as it lasted | Fixed | A step that goes round takes one more hop. Each handoff over a cut link first waits for one step to fail. |
| [B824](bugs/824-tokens-from-the-future.md) | One fast clock and one stopped node made a healthy cluster refuse tokens later | Fixed | While a node cannot tell, forwarders may date tokens by a clock that is behind. That uses up only times that have passed. |
| [B825](bugs/825-dead-newcomers.md) | Newcomers that died at once could never be removed | Fixed | None. |
| [B826](bugs/826-leader-keeps-old-map.md) | A node that could not save the map went on leading by its old one | Fixed | Such a node's groups have one node less to spare until it has room, although its log still works, and they are not merged meanwhile. |
| [B827](bugs/827-merge-stops-taker.md) | On lossy or thin links, a merge stopped its taker again and again, and never ended | Fixed | On fast links, a handoff of over 240 KiB takes about three more commits. |
| [B828](bugs/828-journeys-starve-split.md) | On slow disks, journeys kept a split from ever ending | Fixed | If a loan sticks just as its slot is to move or be flushed, other requests cannot borrow from that range for up to about 6 s. Before, they waited for 1 s in every 2 for as long as the loan lasted. |
| [B829](bugs/829-intermediate-expires-unseen.md) | Nothing warned before an intermediate certificate expired | Fixed | None. |
| [B830](bugs/830-the-age-of-a-request.md) | One fast clock starved the journeys of its node | Fixed | It costs nothing beyond B819. |
| [B831](bugs/831-a-connection-to-the-old-leader.md) | One frozen node during a split left slots unserved for 6 s | Fixed | None. |
| [B832](bugs/832-proxy-takes-the-wrong-clock.md) | After a restart, the proxy dated its tokens by the one wrong clock | Fixed | None. A forwarder that has never been given a known time, as when it starts with the nodes, still has only the guess, which led to B1375. |
| [B833](bugs/833-a-cut-history-was-called-valid.md) | A history that was cut off was called valid | Fixed | A recorder that writes watermarks must write the final one. |
| [B834](bugs/834-the-recorder-left-out-scripts.md) | The Go client's recorder left out scripts, and said nothing | Fixed | A test that runs scripts on other keys needs a second client, with no Recorder. |
| [B835](bugs/835-bench-passed-without-a-write.md) | Bench passed a run in which nothing was written | Fixed | A run so short that it holds no journey now fails. |
| [B836](bugs/836-torture-never-watched-through-a-forwarder.md) | `torture --forwarded --watching` sent no `WATCH`, and passed | Fixed | None. |
| [B837](bugs/837-an-event-in-a-comment.md) | An event that was commented out in EDN was skipped | Fixed | None. |
| [B838](bugs/838-a-file-that-was-named-twice.md) | A file that was named twice made a correct store invalid | Fixed | A hash of each operation while it is read. |
| [B839](bugs/839-rotated-files-were-inconclusive.md) | A fault in a recorder's second file was inconclusive | Fixed | The checker could not notice that a file in the middle was left out, which became B953. |
| [B840](bugs/840-torture-missed-leases.md) | Torture failed a sound cluster whose leases were spelt otherwise | Fixed | None. |
| [B841](bugs/841-bench-believed-odd-replies.md) | Bench took a reply of the wrong type for a free seat | Fixed | None. |
| [B842](bugs/842-a-wide-read-outlasted-the-timeout.md) | One wide read kept the checker running long past `--timeout` | Fixed | None. |
| [B843](bugs/843-bad-flags-looked-like-a-fault.md) | Bad flags exited as an invalid history does, and two panicked | Fixed | None. |
| [B844](bugs/844-the-checker-passed-its-memory.md) | Large values and many keys took over twice `--memory` | Fixed | A stream's first append must come within that stage. A check that used to overrun its limit now needs a larger one. |
| [B845](bugs/845-clojure-in-an-exception.md) | A `history.edn` was refused for what was inside an exception | Fixed | None. |
| [B846](bugs/846-a-rising-counter-stayed-undecided.md) | A rising counter of 1,000 operations stayed undecided | Fixed | A second, small search. A faulty counter of this kind may still be inconclusive. |
| [B847](bugs/847-bench-could-not-log-in-to-redis-5.md) | Bench could not log in to Redis 5 | Fixed | One more round trip on Redis 5. |
| [B850](bugs/850-one-client-unreadies-cluster.md) | One client's old token made every node fail its readiness check | Fixed | Whoever watches only `/readyz` does not learn of wrong clocks. |
| [B851](bugs/851-start-over-quota-exits.md) | A node that started over its disk quota exited, where it should wait for room | Fixed | None. |
| [B852](bugs/852-stuck-newcomer-is-ready.md) | A newcomer that could never become a voter said that it was ready | Fixed | None. |
| [B853](bugs/853-full-disk-stops-all-repairs.md) | One full disk stopped the replacement of a dead node | Fixed | A report has one more field, which takes no bytes unless it is set. Earlier releases pass over it. |
| [B858](bugs/858-an-expired-draft-was-published.md) | A paused import published collections that lacked their first elements | Fixed | One more write for each large key. |
| [B859](bugs/859-an-import-undid-a-delete.md) | An import undid deletes that the target made while it ran | Fixed | A key of the target's own that expires between the passes is listed too. The next run copies it. |
| [B860](bugs/860-ledger-misses-a-deleted-feed.md) | The ledger reported no gap for a feed that came and went while it was down | Fixed | The count is part of format level 11, so it begins with `upgrade finish`. A listing has three numbers more for each slot that has ever had a feed. The gap names a slot, and not the feed. |
| [B861](bugs/861-resent-request-loses-its-messages.md) | A transaction that the proxy resent lost its messages | Fixed | The design has the costs. |
| [B862](bugs/862-key-prefix-skipped-feed.md) | With ioredis's `keyPrefix`, a feed reported nothing | Fixed | A program that wrote the prefix into `FEED` by hand must stop when it copies the new file. |
| [B863](bugs/863-unknown-script-fails-transaction.md) | Through the proxy, an unknown script failed its whole transaction | Fixed | As with a lone `EVALSHA`, a script that only the leader has is not run. |
| [B866](bugs/866-partial-backup-drops-healthy-groups.md) | A partial backup leaves out groups that have their majority | Fixed | If some group has really stopped, a partial backup takes about 8 s longer. |
| [B868](bugs/868-backup-has-no-detour.md) | Backup and restore fail while one node is out of the operator's reach | Fixed | That node's groups cross the network twice, as base64. If the link drops packets silently, the first call waits for 10 s. Nothing is passed on below format level 11. The other steps of `tappet recover` still need to reach every node that is up. |
| [B869](bugs/869-old-build-serves-after-finish.md) | The old build still runs after `upgrade finish`, with a map that it cannot change | Fixed | The command takes as long as gossip does to reach every node. If it fails or is interrupted, the old build may still start on some directories, as nothing can be added to that build. |
| [B890](bugs/890-password-in-errors.md) | Errors printed the password of a URL | Fixed | None. |
| [B891](bugs/891-removed-user-logs-in.md) | A removed user could log in while the certificate was damaged | Fixed | None. |
| [B892](bugs/892-a-clock-that-was-never-heard.md) | A node that starts while another is down can go by one wrong clock | Fixed | Consumer groups, `TIME` and absolute expiries are unavailable in that state, even where the earlier clock is the right one. Clocks that are under 2 s apart still go by the earlier. |
| [B916](bugs/916-pop-across-groups-forgets-its-item.md) | A pop across groups forgot a large item | Fixed | Such an item is logged once more, at the home. |
| [B917](bugs/917-assignment-reads-its-key-early.md) | An assignment in a script stores under the wrong key | Fixed | The small table for each assignment is gone since B1078, whose page has what the present form costs. |
| [B918](bugs/918-long-patience-doubles-writes.md) | The long wait for job queues made redis-py run a write twice | Fixed | For 3 s after such a timeout, an equal first write of a new connection gets a needless `UNCERTAIN`. A client that is set to pause for longer before it resends, or resends on an older connection, is not recognised. |
| [B919](bugs/919-small-scores-refused.md) | A ZADD with ordinary small scores passes the limit on work | Fixed | None. |
| [B920](bugs/920-popped-items-fill-memory.md) | Popped items filled the memory of an empty cluster | Fixed | A write whose reply is over 4 KiB is followed by one more small request, for which nobody waits. `Detach` needs format level 11, so until `upgrade finish` the items are kept as before. |
| [B921](bugs/921-time-before-the-disk.md) | A starting node panicked on a script with no keys | Fixed | None. |
| [B925](bugs/925-an-early-reign-woke-nobody.md) | A new leader on slow disks let a later pop pass a waiting one | Fixed | None. |
| [B930](bugs/930-the-simulator-blamed-a-right-refusal.md) | The simulator blamed a right refusal | Fixed | The store is unchanged. The simulator now allows a call that a lender refused to take effect a little earlier. |
| [B931](bugs/931-a-key-twice-in-one-mset.md) | A feed lacked an entry if an MSET across groups named a key twice | Fixed | A savepoint for each pair after the first, which was not timed. `MSET a 1 a 2` now makes two entries, and not one. |
| [B932](bugs/932-the-size-of-a-borrowed-collection.md) | MEMORY USAGE left out the elements of a borrowed collection | Fixed | One more walk over a collection that has just been copied. |
| [B941](bugs/941-a-readers-resent-script.md) | A read-only user's `Eval` failed if the Go client had to resend it | Fixed | The protocol has one more bit. A node of release 1.0 refuses it, so a reader's script takes two round trips there, and still has this bug. `Dial` takes one more round trip if it has a user. |
| [B950](bugs/950-confirmed-before-its-leader-knew.md) | A subscription that was made during an outage missed the first messages after it | Fixed | A client that subscribes during an outage must reconnect once. |
| [B951](bugs/951-a-renewed-seat-shown-as-free.md) | `Desk.Watch` showed a seat as free that was still held | Fixed | One read of the train, when the feed has told of only part of a party. That update then has all the changes up to the read. |
| [B952](bugs/952-noack-entries-were-forgotten.md) | A resent `XREADGROUP` with `NOACK` lost entries of over 4 kB | Fixed | Such a reply is logged, and kept until its sender says that it has it. |
| [B953](bugs/953-a-rotated-file-left-out.md) | The checker passed rotated files of which one was left out | Fixed | A new optional field, `ops`, which older checkers refuse. |
| [B954](bugs/954-prune-took-a-new-write.md) | `import --prune` deleted a key that had just been written | Fixed | One more request for each such key. A failover at that moment also has the key listed, and the import must be run again. |
| [B955](bugs/955-messages-of-an-unanswered-request.md) | A request that commits but is never answered loses its messages for other slots | Fixed | Such a request logs its messages once more. Its page has the rest. |
| [B956](bugs/956-a-key-listed-twice.md) | An import took its own copy for the target's key | Fixed | None. |
| [B957](bugs/957-a-first-run-that-never-ended.md) | One group that was down kept a new ledger from reporting gaps in the others | Fixed | The cursor is longer until then. Nodes of the earlier release have no tallies, so with them the old rule holds. |
| [B960](bugs/960-transactions-share-a-time.md) | Transactions in one millisecond got the same `TIME` | Fixed | None. |
| [B961](bugs/961-joined-pipeline-outgrows-an-entry.md) | A joined pipeline logged an entry that no follower would take | Fixed | A pipeline that writes over 9 MiB together with those that it wakes has to be partly sent again. |
| [B962](bugs/962-one-backlog-hides-other-streams.md) | A backlog in one stream hid the next from a reader with no COUNT | Fixed | Such a read of several streams looks at the first entry of each once more. |
| [B964](bugs/964-time-jumps-at-the-slack.md) | Time jumped on a leader whose clock was about 250 ms off | Fixed | A clock that is 300 ms off now leaves an error of 200 ms, where it left none. If all clocks are set back by under a second, scripts' `TIME` nearly stands still for that long. |
| [B972](bugs/972-the-backup-of-the-old-cluster.md) | `recover` passed over the backup from which the cluster had been restored | Fixed | It caused B1048. |
| [B973](bugs/973-a-lone-survivors-clock.md) | A recovery spent tokens by one survivor's clock | Fixed | None. |
| [B974](bugs/974-two-recoveries-end-each-other.md) | Nodes of an earlier recovery ended those of a later one | Fixed | The map has a new field from format level 11 on. Before `upgrade finish`, two such sides still end each other. |
| [B975](bugs/975-an-old-restore-skips-files.md) | An earlier release's `restore` skipped files after a recovery | Fixed | Such a restore must be finished with this release. |
| [B976](bugs/976-a-restore-that-cannot-end.md) | A restore could never end once a group had been recovered without a survivor | Fixed | It caused B1160 and B1161. |
| [B977](bugs/977-two-corrections-overlap.md) | The map refused a recovery's plan in which two corrections overlapped | Fixed | None. |
| [B1000](bugs/1000-pending-entries-look-absent.md) | A consumer was told that a stream had no pending entries | Fixed | With no `COUNT`, each group is looked up twice. |
| [B1001](bugs/1001-half-a-sliced-transaction.md) | Half of a transaction stood after it had run out of time in slices | Fixed | None. |
| [B1002](bugs/1002-assignment-reads-its-table-early.md) | An assignment in a script stored into the wrong table | Fixed | Each such assignment makes a closure. |
| [B1003](bugs/1003-paused-node-sets-time-back.md) | A paused node set the time back | Fixed | A clock that is set back is not noticed while its node cannot hear this one. |
| [B1004](bugs/1004-time-repeats-across-groups.md) | Scripts at different homes got the same TIME | Fixed | About ten more bytes in those letters, and 14 in the log for each slot that such a request changes. The attribute is new at format level 11. A script's `TIME` may be up to a second ahead of its leader's clock, if another's is. |
| [B1005](bugs/1005-getex-breaks-no-watch.md) | A `GETEX` with an unchanged expiry broke no watch | Fixed | Such a write is logged. |
| [B1006](bugs/1006-sort-floods-the-links.md) | A SORT across slots sent letters of 60 MB | Fixed | None. |
| [B1007](bugs/1007-metatables-slow-assignments.md) | A script that named `setmetatable` ran out of time as it filled a table | Fixed | Such an assignment still makes two calls. If another function assigns to a variable with the name of its table or key, it is as slow as before this fix. |
| [B1008](bugs/1008-slices-stop-other-groups.md) | Long slices kept a node from its other groups | Fixed | A request with long slices gets about a quarter less done in its second. |
| [B1009](bugs/1009-parts-stayed-small.md) | A handoff's parts stayed small once round trips had grown | Fixed | On a link that really is thin, a few small parts follow every eight full ones. |
| [B1010](bugs/1010-slices-of-several-groups.md) | Slices in several groups stopped a node's other groups | Fixed | A request holds its group while it waits for its turn too, for up to 1.4 s in all. It then gets `TRYAGAIN`. |
| [B1020](bugs/1020-sidekiq-lost-scheduled-jobs.md) | Sidekiq lost a scheduled job in each stall | Fixed | Another program that uses the same commands on the same keys waits as long. Keys with a namespace before them are not recognised. A stall beyond Sidekiq's own timeout loses the job, as on Redis. |
| [B1021](bugs/1021-ioredis-timeout-doubled-writes.md) | ioredis with a timeout ran writes twice behind a script | Fixed | A client with the long patience that closes only its sending half during a stall has its remaining commands refused. |
| [B1022](bugs/1022-ruby-info-doubled-writes.md) | redis-rb 5 ran a write twice if it had first called `info` | Fixed | None. |
| [B1023](bugs/1023-a-page-of-large-items.md) | One page of an import made its source evict keys | Fixed | A large collection takes more round trips if its source has under 4 GiB left of its `maxmemory`: 12 elements to a page with 100 MiB left, and one with under 4 MiB. Streams get half as many. Elements that are too large to be copied can still exceed the bound. |
| [B1024](bugs/1024-subscribers-closed-for-nothing.md) | Subscribers were closed though they had missed nothing | Fixed | See B1025. |
| [B1025](bugs/1025-closing-lost-celery-tasks.md) | Closing a worker's subscription lost Celery's tasks | Fixed | B812 remains until `upgrade finish`, and until then a lost connection to the same leader still closes subscribers. |
| [B1026](bugs/1026-a-short-wait-lost-its-item.md) | A blocked pop lost its item in a short network fault | Fixed | In a lasting silence, a waiting pop's error comes 25 s after its timeout, and not 1.7 s. Nothing tells that from a silence that will end, so the choice was between a late error and lost items. |
| [B1027](bugs/1027-a-minority-kept-its-subscribers.md) | A plain address in a minority kept its subscribers | Fixed | They are closed in an outage of the whole cluster too. At a proxy they still wait, and get what they have missed or are closed once a leader is in reach. The cluster address is B1601. |
| [B1029](bugs/1029-a-stop-in-a-stall.md) | A proxy that stopped in a stall left a write unanswered | Fixed | A job queue gets an error in that case, as it did from release 1.0. |
| [B1030](bugs/1030-one-script-stopped-ioredis.md) | One script for a stopped group kept ioredis from getting any reply | Fixed | Other scripts get an error after 1.7 s, as in release 1.0. A connection that is shared with BullMQ still waits as a whole while the queue's group is down. |
| [B1031](bugs/1031-bullmq-behind-a-read.md) | BullMQ's scripts failed with a read that was ahead of them | Fixed | Those reads wait out an outage too. |
| [B1032](bugs/1032-a-read-hid-the-refusal.md) | A resent read hid the refusal of the write beside it | Fixed | For 3 s, an equal read from the same address and user can get one needless error. |
| [B1040](bugs/1040-a-deposed-leaders-log.md) | `recover` preferred a deposed leader's log to a later backup | Fixed | A manifest has one more number for each group. |
| [B1041](bugs/1041-a-survivor-from-before-the-restore.md) | `recover` went on from empty logs, although it was given the backup that they had missed | Fixed | With no backup, such a group stays stopped, like one that has no survivor. |
| [B1042](bugs/1042-a-cell-is-lost-during-a-restore.md) | No command opened a cluster that had lost a whole cell during its restore | Fixed | None. |
| [B1043](bugs/1043-a-recovery-ends-a-sound-cell.md) | A recovery ended a cell that it had spared | Fixed | An operator who has lost group 0 and another whole cell, and has no backup, must now name that cell's nodes. |
| [B1044](bugs/1044-a-group-with-two-histories.md) | A group that had moved to a spared cell was founded a second time | Fixed | That of B1043. A dead node that holds no group must be named too. |
| [B1045](bugs/1045-a-far-backup-of-old-nodes.md) | From far away, nodes of the earlier release could not be backed up | Fixed | The fix of B766 takes full effect only after `upgrade finish`. |
| [B1046](bugs/1046-a-wide-write-outlasted-the-timeout.md) | A wide write kept the checker running long past `--timeout` | Fixed | A fault whose proof still has over 256 keys may be called a contradiction, where it had a more exact name. |
| [B1047](bugs/1047-a-backup-loses-its-feeds.md) | A backup lost its feeds if the earlier release had a part in restoring it | Fixed | After `upgrade finish`, the machine that takes backups needs this release too. |
| [B1048](bugs/1048-an-emptied-group-is-refilled.md) | A current but empty log was taken for one from before the restore | Fixed | At level 11, an opened group records another number as its progress. The command also asks where the guess was right. |
| [B1049](bugs/1049-salvage-sees-two-recoveries.md) | Salvage saw two recoveries where there had been one | Fixed | None. |
| [B1050](bugs/1050-a-newer-log-hides-a-copy.md) | A second survivor made `recover` lose what the first one had | Fixed | A plan that lacks some slots reads every log that differs from its group's newest, one at a time. |
| [B1060](bugs/1060-one-write-fails-far-readers.md) | Over slow links, one write made most reads of its key across groups fail | Fixed | Several slow readers beside a steady writer take turns to borrow, so one may get `TRYAGAIN` more than once. |
| [B1061](bugs/1061-pushes-wait-for-each-move.md) | A pipeline of pushes failed if workers waited with a BLMOVE across groups | Fixed | The pipeline of 200 takes 0.6 s, where 0d1a02ad took 0.03 s and passed the workers over. A request that has waited 500 ms at its forwarder for any reason can pass a woken move. A forwarder reads its clock once more for each batch and each turn. |
| [B1062](bugs/1062-a-hung-disk-stopped-a-repair.md) | One hung disk stopped the replacement of a dead node | Fixed | A repair begins again elsewhere if its target's disk stalls for 10 s. |
| [B1063](bugs/1063-a-dispute-reordered-a-pipeline.md) | A disputed time reordered a pipeline | Fixed | A retry no longer hides a dispute of a moment. |
| [B1064](bugs/1064-a-dispute-was-not-reported.md) | Nothing said that the time was disputed | Fixed | It costs one field in gossip. |
| [B1065](bugs/1065-a-drifting-clock-voted-twice.md) | A drifting clock voted twice | Fixed | A node cannot tell whose clock drifts, so one with a right clock disputes the time too. |
| [B1066](bugs/1066-search-floods-the-home-cell.md) | A large letter to a cell that was down flooded its sender's cell | Fixed | If only a large letter is searching, a way round a partial split is found later: up to 2.5 s for each MB, between groups of five. |
| [B1070](bugs/1070-go-redis-taken-for-sidekiq.md) | go-redis was taken for Sidekiq | Fixed | Sidekiq's other commands get an error after 1.7 s, as in release 1.0. A go-redis 8 that queues jobs exactly as Sidekiq does still cannot be told from it, and may queue one twice. |
| [B1071](bugs/1071-late-replies-were-not-read.md) | ioredis resent writes whose late replies it had not read | Fixed | That takes some tens of bytes for each. A client that sends more, and then leaves without reading the earlier replies, is still not recognised. |
| [B1072](bugs/1072-reading-transactions-share-a-time.md) | Pipelined transactions that only read got the same `TIME` | Fixed | Each such transaction takes a few more bytes, both ways. |
| [B1074](bugs/1074-a-survey-outlasted-its-pipeline.md) | A slow `KEYS` made go-redis run a write four times | Fixed | Such a `KEYS` gets `NOTDONE`, and such a `FLUSHALL` gets `UNCERTAIN`, even if the program has raised its timeouts. |
| [B1075](bugs/1075-idle-connections-of-waits.md) | The idle connections of waits used up the proxy's files | Fixed | Many workers that go from leader to leader connect more often. |
| [B1076](bugs/1076-ruby-info-with-no-password.md) | redis-rb 5 still ran a write twice after `info` | Fixed | An ioredis that gives no name, password or database now gets an error after 0.85 s, where it had 1.7 s. Older libraries that log in get 1.7 s, where some had 0.85 s. |
| [B1077](bugs/1077-script-exists-in-a-transaction.md) | `SCRIPT EXISTS` said 1 for a script that got `NOSCRIPT` | Fixed | None. |
| [B1078](bugs/1078-a-copy-made-before-its-key.md) | A rewritten script read its locals too early | Fixed | A checked assignment makes no call now, but takes up to three locals for each target. So a function that names `setmetatable` and has nearly Lua's 200 locals may no longer compile. |
| [B1079](bugs/1079-a-clients-token-cleared-the-time.md) | A client's wrongly dated token made the forwarder forget the time | Fixed | None. |
| [B1080](bugs/1080-a-starting-node-refused-job-queues.md) | A starting node gave job queues `CLUSTERDOWN` | Fixed | At a node that belongs to no cluster, such a client is told so only after 25 s. |
| [B1100](bugs/1100-stuck-keys-looked-healthy.md) | A group with stuck keys was reported as healthy | Fixed | If one cell fails while it has keys of another, the nodes of both are unready. A balancer that goes only by `/readyz` then drops nodes that still serve most keys. Gossip has one more field, which older nodes ignore. A new leader counts a handoff's 4 s afresh. |
| [B1101](bugs/1101-stopped-controller-looked-healthy.md) | No signal said that the controller had stopped | Fixed | Gossip has one more field, which older nodes ignore. |
| [B1110](bugs/1110-a-drift-in-a-silence.md) | A clock that drifted while its peer was away still voted twice | Fixed | If a node comes back with a wrong clock while another is down, the time is disputed, where that clock used to be outvoted. |
| [B1111](bugs/1111-a-split-set-time-back.md) | A split set a key's TIME back | Fixed | None beyond that of B1004. |
| [B1112](bugs/1112-a-backlog-passed-the-limit-on-work.md) | The limit on work shut a reader with no COUNT out for good | Fixed | The work is estimated from above. So a read that only just fitted, or one of thousands of streams that all have entries, may now take two requests. |
| [B1113](bugs/1113-slices-made-holds-late.md) | A read that waited for slices saw a hold over a second after its end | Fixed | For as long as the slices took, that group's reads wait for the writes before them. |
| [B1114](bugs/1114-a-stale-relay.md) | A confirmed transaction's message came after its publisher's later ones | Fixed | For up to a second after a loss, other relays to that slot close its subscribers too. One that connected again at once was closed up to 20 times. |
| [B1115](bugs/1115-several-keys-starved-by-loans.md) | A request for several keys starved behind loans of single ones | Fixed | A Lend of a free key can wait for up to 500 ms after an older request's latest try. Since a reservation lapses then, it helps less on links so slow that one loan takes longer. |
| [B1120](bugs/1120-held-from-a-confirmed-subscriber.md) | A confirmed subscriber lost messages while another's `SUBSCRIBE` waited | Fixed | That wait can take 1.6 s, though its own channel has a leader. |
| [B1121](bugs/1121-a-result-before-its-subscription.md) | Celery's result came before its subscription, after a short pause | Fixed | Such a subscription takes one more round trip. Patterns that need every slot are left out, and so is everything below format level 11. |
| [B1122](bugs/1122-an-early-subscription-stayed.md) | A subscription that was confirmed early missed a message, and was never closed | Fixed | A pattern's subscriber can be closed once for each group that comes back. |
| [B1123](bugs/1123-packed-items-made-a-source-evict.md) | A compressed list made an import's source evict keys | Fixed | From such a source, fewer lists and streams are read at once, and more of them in small pages. We did not time it. |
| [B1124](bugs/1124-an-import-tore-a-key-from-its-expiry.md) | An import wrote a value or an expiry that the source never had | Fixed | Each page takes one more `PTTL`, and an empty string one more round trip. |
| [B1125](bugs/1125-a-healed-cut-closed-subscribers.md) | Subscribers were closed after a cut of about 4 s had healed | Fixed | None. Messages still wait until the stuck connection is given up, which is 5 s after its last word. |
| [B1126](bugs/1126-a-short-cut-lost-results.md) | Celery's callers waited for ever after a short cut between their proxy and a node | Fixed | It is that of B1121: such a subscription takes one more round trip. |
| [B1130](bugs/1130-the-finish-lost-messages.md) | `upgrade finish` lost messages, and closed subscribers | Fixed | Such a transaction's reply waits until the map has spread. |
| [B1131](bugs/1131-the-earlier-releases-recover.md) | Upgraded nodes let the `recover` of release 1.0 erase the last copy of keys | Fixed | The operator needs this release to recover upgraded nodes. |
| [B1132](bugs/1132-ended-patterns-kept-memory.md) | Ended patterns made an empty node answer OOM | Fixed | A listener has 128 KiB more of counters. |
| [B1133](bugs/1133-a-new-password-lost-messages.md) | Changing a publisher's password or role lost its confirmed messages | Fixed | Such messages come about 3 s late, so they may follow those that are published under the new password. |
| [B1134](bugs/1134-a-short-cut-lost-popped-items.md) | A cut of 3 s lost the items of busy workers | Fixed | In a lasting fault, these pops too get their error 25 s after their timeout. |
| [B1135](bugs/1135-the-finish-reordered-messages.md) | `upgrade finish` reordered one publisher's messages | Fixed | It is that of B1130: the reply to such a transaction waits until the map has spread. |
| [B1140](bugs/1140-a-drift-before-the-first-word.md) | A drift went unnoticed if the peer had never been heard | Fixed | That of B1110. |
| [B1141](bugs/1141-a-survey-outlasted-redis-rb.md) | A slow `DBSIZE` made redis-rb run a write twice | Fixed | Behind a write, a survey of redis-rb gets `NOTDONE` after 0.85 s, even if the program has raised its timeout. |
| [B1142](bugs/1142-answers-about-scripts-in-a-transaction.md) | A transaction got wrong answers about scripts | Fixed | The reply of such a transaction is copied once more. |
| [B1150](bugs/1150-a-flush-outlived-its-client.md) | A flush that was given up deleted later writes | Fixed | A flush gets `UNCERTAIN` after 1.7 s if its client has half-closed its connection. |
| [B1160](bugs/1160-an-old-log-reopens-the-restore.md) | An old log made `recover` empty groups that had current data | Fixed | See B1161. A handoff's Begin carries a few bytes, which release 1.0 ignores. |
| [B1161](bugs/1161-closed-for-a-restore-that-is-over.md) | `recover` closed a cluster for a restore that had long been over | Fixed | If every group loses its majority during a restore, `recover` needs `--backup`, and then fills the groups itself. A group whose only log is from before a finished restore needs a backup too, where it used to go on empty. |
| [B1162](bugs/1162-a-partial-backup-replaces-a-copy.md) | A partial backup passed for a newer copy of slots that it lacked | Fixed | The command keeps each file's list of slots in memory. |
| [B1163](bugs/1163-every-backup-looks-torn.md) | A cluster could never be backed up once group 1 had lost its record of the restore | Fixed | One more request, in that case only. |
| [B1180](bugs/1180-an-empty-shard-took-its-copies.md) | An import deleted its copies of a shard that restarted empty | Fixed | An import must be run again after a restart that lost nothing, too. It fails at an address that spreads its connections over several servers. |
| [B1181](bugs/1181-a-dying-leader-loses-a-popped-item.md) | A pop lost its item if its leader died and its group stayed down | Fixed | Half of B720 is open again: such a pop has no answer until its group is back. A client with a timeout of its own leaves first, and then loses the item with no error, as it would on Redis. |
| [B1190](bugs/1190-a-replica-hid-evictions.md) | An import from a replica deleted the copy of an evicted key, and said "verified" | Fixed | A key that a client deletes during an import from a replica is kept and listed too, until another import prunes it. |
| [B1191](bugs/1191-more-events-in-comments.md) | Some events that were commented out in EDN were still skipped | Fixed | None. |
| [B1192](bugs/1192-files-that-overlap.md) | Files that overlapped made a correct store invalid | Fixed | A group that is in several files takes one more pass, and a map of its writes. Two honest recorders get no verdict if they have a write with the same client, values and nanoseconds. |
| [B1193](bugs/1193-the-last-rotated-file-alone.md) | The last of several rotated files got a verdict by itself | Fixed | Whoever filters a history must remove its `ops`. |
| [B1194](bugs/1194-kinds-that-were-never-sent.md) | Bench and torture passed without the requests that were asked for | Fixed | Flags that contradict each other, such as `--reads 1 --scripts 0.5`, now fail the run. |
| [B1195](bugs/1195-the-desks-read-was-left-out.md) | The desk's read after a refused write was left out of the history | Fixed | The load keeps two more values for each request. |
| [B1196](bugs/1196-more-bad-flags.md) | More bad flags exited as an invalid history does, panicked or hung | Fixed | None. |
| [B1197](bugs/1197-a-slow-failover-closed-subscribers.md) | A slow failover closed the subscribers of a script's messages | Fixed | After such a failover, writes to the channel's slot can wait for another 160 ms and a commit. A cluster address still reports a loss after 1.7 s of its own, because its clients' requests go straight to the store, and cannot be held in this way. |
| [B1200](bugs/1200-deleted-keys-come-back-from-the-older-backup.md) | With two backups, `recover` brought deleted keys back from the older one | Fixed | The refusal. It takes a cluster that has split or merged, and another cluster's backup beside one that lacks some groups and has few keys that never moved. |
| [B1201](bugs/1201-a-refill-skips-keys-on-loan.md) | `recover --backup` dropped half of acknowledged writes that the backup had whole | Fixed | With several backups, the command reads each once more. |
| [B1202](bugs/1202-a-backup-from-before-the-restore.md) | An empty backup from before the restore beat the backup that was restored | Fixed | That refusal. |
| [B1203](bugs/1203-work-left-streams-out.md) | A read of thousands of streams left the same ones out at every try | Fixed | If one entry of each stream really passes the limit on work, the read gets that error, as in release 1.0. |
| [B1204](bugs/1204-a-far-restart-serves-late.md) | At round trips of 400 ms, a restart in a bare majority takes up to 6 s | Fixed | If such a node's uplink has a queue, its old heartbeats are delivered, and not thrown away. |
| [B1210](bugs/1210-twice-after-subscribing-again.md) | A connection that pipelined `UNSUBSCRIBE` and `SUBSCRIBE` got messages twice | Fixed | After every 4,096 topics, the notes are merged by slot. A subscription to the same slot that is unconfirmed just then may catch up on less. |
| [B1211](bugs/1211-repeats-that-fed-themselves.md) | Slow subscriptions had a busy channel's messages sent again and again | Fixed | That is a new form of `LISTEN`. It goes only to nodes that tell their progress, which none does below format level 11. |
| [B1212](bugs/1212-a-repeat-was-repeated.md) | A message that was repeated for one subscription came again for the next | Fixed | A listener keeps one more place for each slot. |
| [B1220](bugs/1220-a-call-left-twice.md) | A pipeline published twice and ended the proxy | Fixed | B922 is as it was in release 1.0. |
| [B1221](bugs/1221-a-flush-could-never-finish.md) | A healthy flush could never finish | Fixed | A flush that takes longer than its client's own timeout still never finishes, until that is raised. |
| [B1222](bugs/1222-reservations-with-no-owner.md) | Keys stayed reserved for a request that had ended | Fixed | None is known. |
| [B1223](bugs/1223-a-freed-call-was-overtaken.md) | A connection's writes to one key could change places | Fixed | B922 is as it was in release 1.0. |
| [B1230](bugs/1230-a-flood-took-two-routes.md) | Each flooding connection took two of a forwarder's routes | Fixed | None. |
| [B1300](bugs/1300-a-removed-user-lost-popped-items.md) | Removing a user lost the items that it was popping | Fixed | A forwarder with waiting pops takes about half a second longer to stop. If the reply is also lost on its way, the removed user still gets `UNCERTAIN`. |
| [B1302](bugs/1302-a-flush-went-from-group-to-group.md) | A flush behind a write could never finish | Fixed | All groups do that work at once. A forwarder that reaches only another plain address has no table, and still goes step by step. |
| [B1320](bugs/1320-a-stale-map-speaks-for-a-node.md) | `recover` passed over nodes that had the last copies of lost groups | Fixed | If group 0 is lost, the operator must name every dead node of other cells too. The command lists them. The script of B760 recovers while a node of another cell is cut off, and is now refused. It needs `--give-up` for that node. |
| [B1321](bugs/1321-a-backup-overlaps-an-upgrade.md) | A backup that overlapped `upgrade finish` blamed its own version | Fixed | One more round of questions at level 10. |
| [B1322](bugs/1322-a-state-that-differs-comes-back.md) | A replica that was known to differ could still come to serve | Fixed | A replica that its restart has healed may not lead until the next round either (B1620). Verdicts are still not stored, so if a majority restarts, the difference is unknown again until that round (B1564). |
| [B1340](bugs/1340-a-wide-xread-is-cut-short.md) | A read of thousands of streams was cut short although it fitted | Fixed | None. |
| [B1341](bugs/1341-the-rewriter-shows-through.md) | Lua's errors named the rewriter's temporaries, and long chains of powers did not compile | Fixed | In rare forms the words still differ from Redis's. `t["a"][1] = 1` names the field `'?'`, and a number or a string in place of the table gets no name. |
| [B1342](bugs/1342-a-panic-kills-each-leader.md) | A command that panicked would end one leader after another | Fixed | Each batch takes one more savepoint and a deferred call. A connection that is closed in the middle of a command may leave that command's bytes counted against its client. |
| [B1343](bugs/1343-stalls-of-a-script-add-up-to-an-election.md) | On crowded cores, a flood of endless scripts caused elections | Fixed | On a node that is starved of CPU, a script that needs over 4 ms can run out of time a few stalls sooner. Beside 36 busy loops on four cores, a script of 4,000 `XADD`s failed 2 times of 14 before, and 4 of 19 after. One of 1,500 never failed. |
| [B1361](bugs/1361-claims-add-up.md) | A blocked pop waited 500 ms for each stuck move before it | Fixed | After a lapse, the remaining moves of that line all borrow at once, and the first to get its loan takes the item. |
| [B1363](bugs/1363-a-fast-clock-ends-a-hold-early.md) | A leader's clock could still end a hold with PXAT 250 ms early | Fixed | On far links, the agreed time can be behind by the one-way delay although all clocks are right. A hold can still end early by the 20 ms, and by a round trip, within which no node can tell whose clock is wrong. |
| [B1364](bugs/1364-a-reply-is-paid-for-twice.md) | A request that ran again paid for its reply again | Fixed | None is known. |
| [B1365](bugs/1365-a-frozen-node-as-a-relay.md) | A handoff tried to reach a new leader by way of the frozen one | Fixed | None is known. |
| [B1366](bugs/1366-a-late-begin.md) | A deposed leader's late Begin discarded a complete copy | Fixed | A name has 42 random bits within its term, where it had 63. Copies of one term are not ranked, since their mover waits for each Begin's answer, or for 100 tries, before it begins another. |
| [B1370](bugs/1370-writes-outrun-a-copy.md) | If writes outran a handoff's copy, clients waited for the whole backlog | Fixed | Such a handoff takes longer. A write that has been held for 1.3 s gets `TRYAGAIN`, so that none runs too late to commit, and so the unluckiest writer can wait longer than it did in a pause. |
| [B1372](bugs/1372-the-taker-sent-clients-back.md) | A slot's taker sent clients back to its giver | Fixed | The clients of a handoff wait for that refresh, which is usually due within 5 ms. |
| [B1374](bugs/1374-a-feed-lagged-behind-a-reply.md) | A client's next write could come before its write across groups in a feed | Fixed | Such a write takes three commits in place of two. Keys without feeds pay nothing. |
| [B1375](bugs/1375-a-token-dated-by-a-guess.md) | After a full restart with one wrong clock, plain addresses said that their own tokens were too old | Fixed | Until some node knows the time, a forwarder's writes do not leave a connection that is silent but not broken. |
| [B1380](bugs/1380-hand-overs-after-founding.md) | Nearly every group changed its leader 2 s after founding | Fixed | If the preferred leader dies just as a group is founded, its first election is 1 s later. |
| [B1381](bugs/1381-two-slow-probes.md) | Two slow syncs moved an idle leader | Fixed | An idle node that is slower than its peers syncs one byte up to twelve times a second. |
| [B1382](bugs/1382-a-far-follower-never-catches-up.md) | A follower that is far from the others never caught up | Fixed | A leader may keep more than 2 MiB of a group waiting for a link, but only about as much as that link has just carried. A far voter that falls behind is reported up to one of its round trips later. |
| [B1383](bugs/1383-an-heir-that-could-not-win.md) | A leader that resigned named an heir that could not win | Fixed | A resting node may lead such a group until it can hand it over. |
| [B1385](bugs/1385-a-token-judged-by-no-clock.md) | A leader that knew no right clock told a client that its clock was wrong | Fixed | A client whose clock really is wrong learns that only when the leader has a majority again. |
| [B1386](bugs/1386-a-new-link-that-was-not-timed.md) | After a power cut on far links, a new leader stalled and resigned | Fixed | A peer that stalls during that trip makes the link seem far until the next one. |
| [B1400](bugs/1400-slices-stop-a-split.md) | Requests that ran in slices kept their group from giving slots away | Fixed | None. |
| [B1401](bugs/1401-a-wait-left-its-line.md) | A forwarded wait left its line every 10 s | Fixed | If the next try never comes, a push in that moment holds up its key for 500 ms. Only the first 256 of a line keep their places. |
| [B1402](bugs/1402-a-later-try-met-another-type.md) | A forwarded wait ended with WRONGTYPE | Fixed | None. |
| [B1410](bugs/1410-a-repeated-message-came-again.md) | A message that was repeated for a slow subscription came again after a failover | Fixed | One more pass over the slots for each such round. |
| [B1412](bugs/1412-forgotten-spare-connections.md) | Each spare connection that a firewall had forgotten failed a pop | Fixed | A worker whose jobs take over a second makes the forwarder connect anew for each wait. |
| [B1414](bugs/1414-twice-while-leaving.md) | A subscriber that was leaving got a message twice | Fixed | The second client does not catch up on what the first has heard, as with any channel that has another subscriber (B1411). |
| [B1415](bugs/1415-a-pipeline-on-one-slot-ran-out-of-time.md) | A healthy pipeline on one slot was cut off after 1.7 s | Fixed | A connection that sends faster than its slot is served now waits, where it got errors. What go-redis has queued for one slot still ends after 2.6 s, even if it only reads, since a write may have followed (B940). |
| [B1416](bugs/1416-an-unused-proxy-lost-its-cluster.md) | An unused proxy lost its cluster when all nodes were replaced | Fixed | Each client of a cluster of five asks one question every 5 s. |
| [B1417](bugs/1417-a-failover-in-the-first-pass.md) | An import deleted its copies after its source failed over to a stale replica | Fixed | An import must be run again if its source gains or loses a master during the first pass, even if no key was lost. |
| [B1420](bugs/1420-a-replica-took-over-an-empty-master.md) | An import from a replica deleted the last copies of sales | Fixed | Each question to a replica is followed by `INFO replication`. An import from a replica also fails if the master fails over and loses nothing, and must then be run again. |
| [B1421](bugs/1421-a-link-that-fell-silent-midway.md) | An import said "verified" though its replica's link had fallen silent | Fixed | An import from the replica of an idle master waits for two pings, which takes up to 20 s. |
| [B1422](bugs/1422-a-restore-reset-the-tally.md) | After a restore, the ledger missed a feed that came and went | Fixed | The gap no longer says how many feeds were missed. The number takes a few more bytes, and is part of format level 11, which no release has had. |
| [B1423](bugs/1423-a-restore-is-repeated.md) | After a recovery, a restore that was run again brought deleted keys back | Fixed | None. |
| [B1440](bugs/1440-an-election-stopped-a-worker.md) | One election could stop a BullMQ worker for good | Fixed | A monitor that reads `cluster_state` learns of an outage 15 s later. `cluster_slots_ok` and the health signals are as quick as before. Each node looks through its groups once more each second, which was not timed. |
| [B1441](bugs/1441-a-lone-command-passed-for-a-pipeline.md) | A lone command could get `NOTDONE` in place of `TRYAGAIN` | Fixed | None is known. With TLS a lone command can still get `NOTDONE`, which also means that nothing was done. |
| [B1451](bugs/1451-a-slow-reader-costs-its-host.md) | A slow reader had the replies of its host's healthy connections refused | Fixed | A slow reader can take the pool again through connections that it had opened before, until each of those is closed too. |
| [B1452](bugs/1452-a-slow-disk-that-a-quorum-needs.md) | A minority of slow disks made elections fail again and again after a reboot | Fixed | If such a candidate dies, the next stands up to 1.2 s later. |
| [B1460](bugs/1460-a-demoted-master.md) | An import overwrote its copies when its source was made a replica | Fixed | A master too answers one `INFO replication` for each question. |
| [B1461](bugs/1461-copies-that-waited-do-not-salvage.md) | Copies that had waited on like machines no longer salvaged as proven | Fixed | Release 1.0 ignores that note and may drop it, so copies that are started with that release serve, as they always did there. |
| [B1462](bugs/1462-a-refilled-cluster-is-restored.md) | An empty cluster that had been refilled took a second restore, or stopped for good | Fixed | One more internal command, which a node of release 1.0 refuses, and is then not checked. An empty cluster that `recover` has refilled must be founded afresh for a restore. |
| [B1463](bugs/1463-uncounted-questions.md) | An import of tiny keys made a nearly full source evict them | Fixed | An import is slower from a source with under 2 MiB to spare. |
| [B1470](bugs/1470-log-time-ran-through-an-outage.md) | An outage that its leader lived through lost popped items | Fixed | Such an outage now makes holds longer, as one with no leader always did. |
| [B1471](bugs/1471-the-agreed-time-wavered.md) | With a leader's clock 20 to 40 ms off, absolute expiries did not read back | Fixed | A leader's time can be 5 ms further from the middle clock. |
| [B1472](bugs/1472-closing-before-the-upgrade-lost-tasks.md) | Closing subscribers during an upgrade lost Celery's tasks | Fixed | B1301 is open again. |
| [B1473](bugs/1473-only-the-first-wait-kept-its-place.md) | Between their tries, only the first of several waits kept its place | Fixed | A pipeline that pushes to such a queue takes more round trips. |
| [B1474](bugs/1474-a-nameless-go-redis-resent-its-pipeline.md) | A long pipeline on one slot ran four times, if go-redis gave no name | Fixed | redis-rb, and a go-redis with raised timeouts, share that limit, as in B940. |
| [B1475](bugs/1475-late-relays-closed-subscribers.md) | Late relays closed a subscriber whose messages were in order | Fixed | B1303 is open again. |
| [B1480](bugs/1480-crawling-disks-lose-popped-items.md) | Disks that crawl for over 30 s lost popped items | Fixed | Such a spell makes holds longer, as other outages do. An attempt that is not marked as its token's first costs one more look for its record. |
| [B1490](bugs/1490-a-copy-is-renamed-into-place.md) | A copy that had first waited at another path then served | Fixed | Directories that were moved to another file system, started there, and moved back across a reboot now need `vouch --force`, unless their peers can catch them up. |
| [B1491](bugs/1491-restores-that-start-together.md) | Of several restores of one backup that started at once, some failed | Fixed | None. |
| [B1505](bugs/1505-a-lent-key-fails-a-job-queue.md) | A job queue's write to a lent key was given up after 25 s | Fixed | The write waits for as long as the loan lasts, and meanwhile holds up others as in B1413. |
| [B1560](bugs/1560-a-second-recovery-took-a-lower-term.md) | A second recovery took a lower term than the first | Fixed | A recovered group's term is a longer number. |
| [B1561](bugs/1561-a-flush-emptied-slots-twice.md) | One flush could empty some slots twice | Fixed | None. |
| [B1562](bugs/1562-recover-took-a-restarted-replica-that-differs.md) | A recovery took a replica that differs, once that had restarted | Fixed | A survivor's report has one more optional field. A source that its restart has healed is refused too, if no round has cleared it, and to stop it loses any writes that only its log had. |
| [B1563](bugs/1563-salvage-took-a-replica-that-differs.md) | Salvage took a replica that differs from four others | Fixed | With three directories or more, salvage reads each log once more, and loads every replica's state: six loads for a group of five, where it took one. The time was not measured on large data. |
| [B1580](bugs/1580-a-giver-without-gossip.md) | Slots were unserved while their giver had no gossip | Fixed | When a taker's majority returns, the mover may be waiting for one of its dead nodes, for up to 2.5 s, or 5 s with a large part. The protocol is the same. |
| [B1600](bugs/1600-unsubscribing-dropped-messages.md) | An UNSUBSCRIBE in a failover dropped acknowledged messages | Fixed | An `UNSUBSCRIBE` takes two round trips to the leader in place of one, and waits out a failover. |
| [B1601](bugs/1601-a-minority-kept-direct-subscribers.md) | A node in a minority kept the subscribers at its cluster address | Fixed | Those subscribers are closed too when no side has a majority, though they have then missed nothing. |
| [B1610](bugs/1610-another-job-was-taken-for-a-copy.md) | Another job of Sidekiq's was taken for a resent one, and lost | Fixed | The `SADD` itself still gets the needless `UNCERTAIN` of B918, so Sidekiq raises an error, though the job is queued. Likewise, in `DEL k` and `RPUSH k x`, the first can get `UNCERTAIN` and never run, while the second runs. |
| [B1611](bugs/1611-a-paused-forwarder-ran-both-copies.md) | A forwarder that had been paused ran both copies of a resent write | Fixed | In that time each write takes one more system call, and a client that half-closes its connection behind a write gets `TRYAGAIN`. Ticks are a second apart, so a pause of under 1.85 s can go unnoticed. |
| [B1613](bugs/1613-a-closed-subscriber-lost-its-replies.md) | Closing a subscriber threw away the replies to its writes | Fixed | Such a subscriber learns of the gap only once its commands in flight have been answered. If it reads nothing at all, its connection stays for 10 s longer. |
| [B1615](bugs/1615-other-channels-closed-a-subscriber.md) | Messages on other channels closed a client that was subscribing | Fixed | Each message takes one more write to a map when it is dropped, and the maps take up to about 5 MB. |
| [B1617](bugs/1617-a-detour-runs-a-write-twice.md) | A write on a detour ran twice | Fixed | Those writes now get `UNCERTAIN this token has run`, as they do without a detour. In that run 40 did. |
| [B1621](bugs/1621-redis-rb-was-not-known.md) | redis-rb ran writes twice in RESP3, or after a call in upper case | Fixed | More nameless clients get an error in a failover of over 0.85 s. They include Sidekiq 7, except when it waits for a job or moves one. A write in upper case, on a connection that began in upper case, still cannot be told from one of redis-py 4. |
| [B1622](bugs/1622-a-successor-is-ready-too-soon.md) | A successor was ready while a moving group lacked its predecessor's replica | Fixed | A successor is ready only once the groups that were leaving its predecessor have arrived. Until then those are a replica short, as they were before. Such a move is not sent back by itself. |
| [B1640](bugs/1640-a-follower-caught-up-on-sifts.md) | A follower that caught up on sifts stopped its group for 10 s | Fixed | Removals of 0.5% to 2% of a large set take longer, and log each member. |
| [B1653](bugs/1653-closing-lost-celery-results.md) | An UNSUBSCRIBE in a stall cost Celery its results | Fixed | If a proxy is cut off while others publish, a subscriber that leaves there cannot tell that it has missed some. That is part of B1650. |
| [B1660](bugs/1660-a-loan-undid-slices.md) | A request in slices was thrown away because its feed had a loan | Fixed | Such a request's entries can come before a borrowed key's, as in release 1.0. That is part of what is left of B1373. |
| [B1702](bugs/1702-a-backup-to-a-host-stayed-local.md) | A backup to `-` or to `user@host:/path` stayed on the local machine | Fixed | A local name with a colon may need `./` first. |
| [B1704](bugs/1704-ordinary-files-were-refused.md) | Files were refused as editors and tools really save them | Fixed | One more module. |
| [B1564](bugs/1564-a-difference-is-forgotten.md) | A difference between replicas was forgotten when all restarted | Fixed | It needs format level 12. Salvage and recover load more states. |
| [B1620](bugs/1620-a-healed-replica-gets-no-vote.md) | A replica that a restart had healed got no vote | Fixed | It needs format level 12. A replica that was named hashes its group once as it starts. |
| [B1623](bugs/1623-no-repair-while-a-move-waits.md) | While a move waited, a node with a damaged store did not get that group back | Fixed | A snapshot may be sent to a node that is about to drop it. |
| [B1755](bugs/1755-a-tie-in-the-middle-of-a-round.md) | A sound replica was said to be disputed in the middle of a round | Fixed | A real tie can be reported up to 20 s later. |
| [B1756](bugs/1756-waiting-for-four-while-four-are-up.md) | Rebooted nodes said that they waited for four nodes while four were up | Fixed | Nothing. |
| [B940](bugs/940-a-healthy-pipeline-was-cut-short.md) | A healthy pipeline of go-redis was cut short | Fixed | go-redis gets `UNCERTAIN` for a pipeline that outlasts its timeout. |
| [B1481](bugs/1481-a-huge-pipeline-runs-again.md) | A very long pipeline of go-redis can run up to four times | Fixed | The same. |
| [B1450](bugs/1450-a-long-cut-stops-a-worker.md) | A node that has been cut off for 15 s can stop a BullMQ worker | Fixed | A stock cluster client cannot start while every node says `fail`. |
| [B1700](bugs/1700-a-pooled-resend-ran-twice.md) | A write that was resent on a pooled connection ran twice | Fixed | After a stall, another thread's equal write can get a needless `UNCERTAIN`. |
| [B1701](bugs/1701-bullmq-on-node-redis-failed-good-jobs.md) | BullMQ on node-redis recorded good jobs as failed | Fixed | Every client of a proxy's numbered databases waits out an outage. |
| [B1703](bugs/1703-a-stop-cut-a-transaction.md) | A planned stop of the proxy aborted transactions | Fixed | A stop can take a second longer. |
| [B1720](bugs/1720-a-restart-of-the-proxy-ended-a-busy-worker.md) | A planned restart of the proxy ended a busy worker of RQ | Fixed | A proxy with busy workers takes up to 2.5 s longer to stop. |
| [B1757](bugs/1757-only-an-odd-replica-had-the-log.md) | A group stopped if only an odd replica had its latest entries | Fixed | Such a failover takes two elections. |
| [B1740](bugs/1740-a-snapshot-hid-a-gap.md) | A snapshot hid the messages of a slot that had left meanwhile | Fixed | Nothing that we know of. |
| [B1721](bugs/1721-a-lone-sadd-was-taken-for-a-copy.md) | After a stall, Sidekiq's pushes were taken for copies | Fixed | A lone write that equals the start of a stalled pipeline gets its error 0.25 s later. |
| [B1765](bugs/1765-a-reader-flushes-the-scripts.md) | A read-only user could flush every user's scripts | Fixed | Such a user's `SCRIPT FLUSH` gets `NOPERM`. |
| [B1731](bugs/1731-a-reset-dropped-marks.md) | A reset dropped the marks of writes that were answered after the close | Fixed | A connection that has closed its half keeps 24 bytes for each write that was still to be answered. |
| [B1785](bugs/1785-a-large-write-ran-twice-after-a-pause.md) | A large write ran twice after a pause of the proxy | Fixed | After such a pause, an equal large write can get a needless `UNCERTAIN`. |
| [B1786](bugs/1786-a-write-behind-a-stalled-request-ran-twice.md) | A write behind a stalled `WATCH` or pop ran twice | Fixed | After a stall, an equal pipeline can be refused needlessly. |
| [B1787](bugs/1787-a-given-up-write-ran-after-a-pause.md) | After a pause of the proxy, a write ran for a client that had given it up | Fixed | Just after such a pause, a new client that closes its own half at once is refused. |
| [B1770](bugs/1770-the-sources-user-was-dropped.md) | An import dropped the name of the source's user if the password was given apart | Fixed | A lone word before the `@` is then taken for the user. |
| [B1775](bugs/1775-a-misdated-relay-was-dropped.md) | With one wrong clock, a script's message for another slot was lost, and later ones arrived | Fixed | Its subscribers are closed at once. The message is still not delivered. |
| [B1795](bugs/1795-a-writer-went-unseen.md) | An import finished while a writer was left, if its key ended up the same | Fixed | The finish can take one more round. |
| [B1796](bugs/1796-an-emptied-target-was-verified.md) | An import called its keys verified after the target had been emptied | Fixed | The finish takes one more round trip. |
| [B1797](bugs/1797-longer-copies-went-unmentioned.md) | A follower did not tell of copies that expire later | Fixed | It keeps one more name for each such key. |
| [B1798](bugs/1798-an-export-of-no-keys.md) | An export by a user with limits left keys out, and did not say so | Fixed | An export sends one more request. |
| [B1799](bugs/1799-a-scripts-flush-named-no-database.md) | The audit log gave no database or client for a script's flush | Fixed | An admin's forwarded script allocates a little more if there is an audit log. |
| [B1800](bugs/1800-an-outage-kept-deleted-holds.md) | After an outage of the target, even `--replace` kept the copies of deleted holds | Fixed | With `--replace`, a hold that was extended in the target goes when the source deletes it. |
| [B1810](bugs/1810-release-1-1-misread-a-loose-feed.md) | Release 1.1 would have misread a loose feed in a backup | Fixed | Release 1.1 can neither take nor read a backup at level 12. |
| [B1850](bugs/1850-a-founding-snapshot-was-missed.md) | The scrubber reported a snapshot as missing that no start needs | Fixed | None. |
| [B1860](bugs/1860-a-reset-hid-evictions.md) | `CONFIG RESETSTAT` hid a source's evictions from an import | Fixed | A reset ends an import even if nothing was evicted. |
| [B1861](bugs/1861-a-changed-copy-was-verified.md) | A follower called a copy verified that somebody had changed in the target | Fixed | If others write to the target, the stop includes a comparison of all keys, unless `--shared-target` is given. |
| [B1862](bugs/1862-a-blocked-consumer-was-missed.md) | A follower missed a consumer that had only blocked | Fixed | Idle streams' groups are read too, for at most a fifth of the time, and at least twice during the stop. |
| [B1863](bugs/1863-a-writer-in-one-database.md) | An import of one database finished while a writer was left | Fixed | With such a URL, the source's user needs `+watch +multi +exec`. |
| [B1864](bugs/1864-a-rule-fitted-no-key.md) | An `--into` rule that fitted no key was ignored | Fixed | A rule for keys that are yet to come is refused too. |
| [B1865](bugs/1865-hidden-keys-could-be-counted.md) | A user with limits could count the hidden keys of a tag | Fixed | Such a user has no `DBSIZE`, and one of its pages can go through 65,535 keys of each group. |
| [B1820](bugs/1820-a-restart-of-a-node-ended-a-busy-worker.md) | A planned restart of a node lost the jobs of busy workers at its plain address | Fixed | Such a node takes up to 3 s longer to stop. |
| [B1822](bugs/1822-a-node-that-had-just-started-refused-a-queue.md) | A node that had just started told job queues that it was cut off | Fixed | A node that starts in a minority refuses them up to 1.7 s later. |
| [B1930](bugs/1930-retry-records-multiplied.md) | Retry records multiplied when a slot kept returning to a group | Fixed | One look-up for each record that moves. |
| [B1920](bugs/1920-a-status-stalled-the-loop.md) | Each status made the engine's loop wait for its followers' work | Fixed | A node that leads no group learns of a spent time up to half a second later. |
| [B1932](bugs/1932-a-torn-reply-lost-its-items.md) | A blocking pop lost its items if its client left in the middle of a large reply | Fixed | A connection keeps a copy of the items until the kernel has taken their reply. |
| [B1950](bugs/1950-a-clone-took-over-the-archive.md) | A clone took over its original's archive | Fixed | A single node whose disk has gone back needs another place. |
| [B1951](bugs/1951-turning-the-archive-off-dropped-a-second.md) | Turning the archive off dropped its last second | Fixed | The command takes about a second. |
| [B1952](bugs/1952-a-history-showed-stored-names.md) | A key's history showed elements as they are stored | Fixed | None. |
| [B1953](bugs/1953-an-error-printed-a-secret-key.md) | An error printed a secret key | Fixed | None. |
| [B1970](bugs/1970-balancing-piled-groups-on-one-node.md) | Balancing piled groups on the node that was next to be busy | Fixed | A lasting load can reach the map up to 11 s later. |
| [B1954](bugs/1954-an-archive-hid-a-backup.md) | An archive hid the backup in whose place it was put | Fixed | None. |
| [B1910](bugs/1910-a-copy-passed-an-unread-end.md) | On macOS, a resent write could run twice if it came to another loop | Fixed | Such a command waits for up to one turn more. |
| [B1911](bugs/1911-each-loop-chose-its-own-slow-readers.md) | With several loops, slow readers kept the pool of replies for longer | Fixed | None. |
| [B1980](bugs/1980-a-late-lend-met-its-embargo.md) | A late request for a loan crashed a lender whose keys were under embargo | Fixed | None. |
| [B2030](bugs/2030-a-stall-closed-a-proxys-subscribers.md) | A stall of 3 s, or a restart, could close all of a proxy's subscribers | Fixed | Those who must be closed learn of it up to a second later. |
| [B2031](bugs/2031-loops-met-new-limits-apart.md) | Each client loop met a change of the users at its own tick | Fixed | One comparison for each read. |
| [B2032](bugs/2032-a-quick-call-waited-among-a-flood.md) | A quick call of a script waited among a flood of slow ones | Fixed | A forwarder opens its connections for scripts sooner. |
| [B2040](bugs/2040-old-functions-ran-after-new.md) | Old functions ran after the new ones had been seen | Fixed | Calls pause for about two commits at each change. |
| [B2041](bugs/2041-a-clone-of-a-silent-original.md) | A clone took over the archive while its original was down | Fixed | A cluster whose nodes all get new addresses at once needs another place. |
| [B2042](bugs/2042-a-clone-at-the-same-addresses.md) | A clone at its original's addresses takes over the archive | **Open** | The clone sees just what a restarted original would. |
| [B2043](bugs/2043-a-pop-takes-its-item-unseen.md) | A pop takes its item, and its client never sees that | **Open** | The program may have meant to discard the item, so to give it back could undo a write. |
| [B2140](bugs/2140-a-preempted-go-starved-a-connection.md) | Under overload, a connection whose go had been preempted starved for seconds | Fixed | Among one client's connections, a very short request no longer passes the short ones. |
| [B2044](bugs/2044-a-give-back-lost-the-expiry.md) | A key that was given back had lost its expiry | Fixed | A pop from a key that expires has two more items in its reply between nodes. |
| [B2120](bugs/2120-helpers-left-a-backlog-to-the-loop.md) | Once a node had a backlog, its helpers stopped helping, and it answered half as much | Fixed | None. |
| [B2121](bugs/2121-several-nodes-filled-one.md) | Several busy nodes gave groups to the same idle one | Fixed | A second busy node waits 120 ms for its turn. |
| [B2260](bugs/2260-a-rider-shortened-a-field.md) | A field's hold could end early when its hash was moved on a shared loan | Fixed | None. |
| [B2241](bugs/2241-a-replaced-primary-fenced-its-successor.md) | `standby stop` at a replaced primary fenced the site that served | Fixed | Dropping a standby that is down takes a flag, and up to 3 s. |
| [B2242](bugs/2242-lost-fields-had-their-stored-names.md) | The list of lost writes gave fields their stored names | Fixed | None. |
| [B2243](bugs/2243-a-switch-lost-acknowledged-writes.md) | A planned switch lost acknowledged writes | Fixed | None. |
| [B2244](bugs/2244-a-killed-rejoin-left-part-of-a-list.md) | A `rejoin` that was killed left part of a list | Fixed | None. |
| [B2245](bugs/2245-a-feed-kept-its-era-through-a-promotion.md) | A feed kept its era through a promotion | Fixed | None. |
| [B2122](bugs/2122-a-read-waited-for-large-writes-that-tied.md) | A light connection waited for a round of large writes | Fixed | None. |
| [B2246](bugs/2246-a-subscriber-followed-to-the-other-site.md) | A proxy's subscribers got messages twice after a switch, or missed some | Fixed | In a pair of sites, a replica decodes its duty three times for each batch of entries. |
| [B2261](bugs/2261-a-lease-answered-writes.md) | With leases, a minority answered repeats of writes, and scripts that wrote nothing | Fixed | With leases, reads wait for a round while such a write does. |
| [B2292](bugs/2292-a-starting-node-seemed-well-for-a-moment.md) | A starting node seemed well for a moment, and then refused a job queue | Fixed | None. |
| [B2330](bugs/2330-a-busy-loop-held-up-every-sync.md) | A busy loop held up every sync on its machine | Fixed | Any thread that wakes on a loop's core interrupts it. |
| [B2293](bugs/2293-a-stale-directory-hid-a-wrong-state.md) | A directory that was far behind hid a wrong state from salvage | Fixed | Salvage refuses more ties. |
