package monitor

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"github.com/harrowgate/tappet/internal/base/phases"
	"github.com/harrowgate/tappet/internal/base/release"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front"
)

const metricsFreshFor = 50 * time.Millisecond

var metricsHeader = http.Header{"Content-Type": {string(expfmt.NewFormat(expfmt.TypeTextPlain))}}

func metricsDocument(collect collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collect, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return &document{header: metricsHeader, freshFor: metricsFreshFor, render: func(w io.Writer) error {
		families, err := registry.Gather()
		for _, family := range families {
			_, failed := expfmt.MetricFamilyToText(w, family)
			err = cmp.Or(err, failed)
		}
		return err
	}}
}

// A collector makes metrics when it is scraped.
type collector func(sink)

// Describe says nothing, which lets the series come and go with the node's replicas.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (collect collector) Collect(metrics chan<- prometheus.Metric) { collect(metrics) }

// server gives the series that a node and a proxy both have.
func (out sink) server(s *front.Stats, u *front.Usage) {
	out.gauge("build_info", "Always 1. The label has the release.", 1, "version", release.Version())
	out.waits("read", &s.Reads)
	out.waits("write", &s.Writes)
	out.counter("requests_failed_total", "Requests answered CLUSTERDOWN, TRYAGAIN, OOM or UNCERTAIN.", float64(s.Failed))
	out.gauge("connections", "Open client connections.", float64(s.Connections))
	out.counter("requests_slowed_total", "Times that the loop had to leave some connection's work for later.", float64(s.Slowed))
	out.counter("connections_dropped_total", "Client connections refused, or closed for their conduct.", float64(s.Dropped))
	out.counter("logins_failed_total", "Wrong user names and passwords.", float64(s.LoginsFailed))
	out.counter("pops_undelivered_total", "Times that the items of a pop reached no client, and could not go back to their key.", float64(s.Undelivered))
	out.counter("client_input_bytes_total", "Bytes read from clients that have logged in.", float64(u.InputBytes))
	out.counter("client_output_bytes_total", "Bytes sent to them.", float64(u.OutputBytes))
	for code, count := range u.Errors {
		out.counter("error_replies_total", "Error replies, by their code.", float64(count), "code", code)
	}
	out.usage("command", u.Commands)
}

// node has series for its own replicas and only totals for the cluster, so their number does not grow with the cluster.
func (out sink) node(s Sample) {
	out.gauge("ready", "1 if /readyz passes.", bit(s.Unready == nil))
	out.server(&s.Clients, &s.Usage)
	out.counter("requests_moved_total", "Requests answered MOVED.", float64(s.Clients.Moved))
	out.counter("plain_commands_total", "Commands sent to the plain address.", float64(s.Plain.Commands))
	out.counter("plain_requests_failed_total", "Those that it could not get done, or not for certain.", float64(s.Plain.Failed))
	out.gauge("peers_unreachable", "Nodes of this one's cell that are up, but whose addresses for clients do not answer it.", float64(len(s.Unreachable)))
	if !s.CertificateEnds.IsZero() {
		out.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate ends.", float64(s.CertificateEnds.Unix()))
	}
	out.usage("user", s.Usage.Users)
	if s.Self == 0 {
		return
	}

	out.gauge("unfit", "1 while the node avoids leading, as a peer would do much better, or for a shutdown.", bit(s.Node.Unfit != ""))
	out.gauge("commit_wait_seconds", "How long a write has lately waited here, or would if the node led; 3600 if it could commit none.", s.Node.Wait.Seconds())
	out.gauge("local_wait_seconds", "The longest wait for the node's own turn and disk in the last 1.3 s; 3600 if its disk has stopped.", s.Node.Local.Seconds())
	out.gauge("data_bytes", "Keys, values and retry records in all of the node's replicas.", float64(s.Node.Bytes))
	out.gauge("data_limit_bytes", "The memory limit on tappet_data_bytes.", float64(s.MemoryBytesMax))
	if disk := s.Node.Disk; disk.SizeBytes > 0 {
		out.gauge("disk_free_bytes", "Room left on the file system of the node's directory.", float64(disk.FreeBytes))
		out.gauge("disk_size_bytes", "The size of that file system.", float64(disk.SizeBytes))
	}
	out <- prometheus.MustNewConstSummary(describe("sync_seconds", "Time to make the write-ahead log durable."),
		s.Node.Syncs, s.Node.SyncTime.Seconds(), nil)
	for _, table := range s.Phases {
		out.phases(table)
	}
	out.counter("scrub_passes_total", "Times that the node has reread all of its files.", float64(s.Scrub.Passes))
	out.counter("files_damaged_total", "Files that it has found damaged or missing.", float64(s.Scrub.Found))
	out.gauge("files_awaiting_repair", "Those that it has yet to replace.", float64(len(s.Scrub.Damaged)))
	out.gauge("replicas_diverged", "The node's replicas whose data differs from another's, and is not that of a majority.", float64(len(s.diverged())))
	for _, r := range s.Node.Groups {
		out.replica(&r)
	}

	c := takeCensus(&s.Cluster)
	const nodes = "The cluster's nodes, as this one has heard."
	out.gauge("cluster_nodes", nodes, float64(len(c.nodes)-len(c.down)), "state", "up")
	out.gauge("cluster_nodes", nodes, float64(len(c.down)), "state", "down")
	for _, h := range []health{whole, degraded, stopped} {
		groups := c.groups(func(g group.Condition) bool { return healthOf(g) == h })
		out.gauge("cluster_groups", "The cluster's groups, by what this node has heard from their leaders. Stopped ones would not take a write.",
			float64(len(groups)), "state", string(h))
	}
	out.gauge("cluster_groups_at_risk", "Groups that could not commit after one more failure, or cannot already.", float64(len(c.groups(group.Condition.AtRisk))))
	out.gauge("cluster_spare_nodes", "How many more nodes could fail, whichever they are; -1 if some group cannot commit.", float64(c.spare()))
	out.gauge("cluster_groups_exposed", "Groups that the loss of one zone would stop. It is 0 in a cluster with only one zone.", float64(c.exposed()))
	out.gauge("cluster_repairs_stalled", "Nodes that are down, and whose replicas the cluster cannot rebuild by itself.", float64(c.stalledRepairs()))
	out.gauge("cluster_groups_unsettled", "Groups that are moving between nodes, or have yet to.", float64(s.Cluster.Unsettled))
	if pair := s.Cluster.Standby; pair != nil {
		out.gauge("site_role", "Always 1. The label says whether this site is the primary, is yielding, is the standby or is fenced.", 1, "role", string(pair.Site.Role))
		out.gauge("standby_behind_seconds", "How old the latest state is to which the standby could be promoted, as this node has heard.", pair.Behind.Seconds())
		out.gauge("standby_whole", "1 if the standby has such a state at all.", bit(pair.Whole))
	}
	if a := s.Cluster.Archive; a != nil {
		out.gauge("archive_behind_seconds", "How old the latest state is that the archive can restore, as this node has heard.", a.Behind.Seconds())
		out.gauge("archive_slowest_group", "The group of which the archive has least.", float64(a.Slowest))
		if !a.Since.IsZero() {
			out.gauge("archive_unbroken_since_timestamp_seconds", "When the archive's last gap ended.", float64(a.Since.Unix()))
		}
	}
}

type sink chan<- prometheus.Metric

func (out sink) replica(r *group.Status) {
	group := []string{"group", strconv.Itoa(int(r.Group))}
	out.gauge("replica_leading", "1 if this replica leads its group.", bit(r.Serving), group...)
	out.gauge("replica_waiting", "1 while this replica takes no part; the log and the status page say why.", bit(r.Waiting != ""), group...)
	out.gauge("replica_term", "The Raft term, which rises with each election.", float64(r.Term), group...)
	out.gauge("replica_applied_index", "The last log entry applied.", float64(r.Applied), group...)
	if r.Serving {
		out.gauge("replica_lag_entries", "On a leader: committed entries that the furthest live follower lacks.", float64(liveLag(r)), group...)
	}
	out.gauge("replica_keys", "Keys in this replica.", float64(r.Keys), group...)
	out.counter("replica_operations_total", "Operations served as leader.", float64(r.Ops), group...)
	out.counter("replica_reads_total", "Reads served as leader.", float64(r.Reads), group...)
	out.counter("replica_tokens_refused_total", "Writes refused as leader, for a token that was too old or too new.", float64(r.TokensRefused), group...)
	out.counter("replica_read_rounds_total", "Rounds in which a majority was asked to confirm those reads.", float64(r.Rounds), group...)
}

// usage counts a forwarded command at its leader, so that the nodes' figures add up.
func (out sink) usage(label string, tallies map[string]front.Tally) {
	for name, t := range tallies {
		out.counter(label+"_calls_total", "Commands answered, by "+label+", as of up to a second ago.", float64(t.Calls), label, name)
		out.counter(label+"_wait_seconds_total", "Time from reading those commands to writing their replies.", t.Wait.Seconds(), label, name)
	}
}

func (out sink) phases(t phases.Table) {
	all := t.Between(0, 1)
	for i, spent := range all.Times {
		desc := describe(t.Of+"_phase_seconds", "Time in each phase of a "+t.Of+". Only some requests are timed.", "phase", t.Phases[i])
		out <- prometheus.MustNewConstSummary(desc, uint64(all.Count), spent.Seconds(), nil)
	}
}

func liveLag(r *group.Status) (lag uint64) {
	for _, f := range r.Followers {
		if f.Live {
			lag = max(lag, f.Lag)
		}
	}
	return lag
}

func (out sink) waits(kind string, w *front.Waits) {
	buckets, below := map[float64]uint64{}, uint64(0)
	for i, bound := range front.WaitBounds {
		below += w.Buckets[i]
		buckets[bound.Seconds()] = below
	}
	desc := describe("request_duration_seconds", "Time from reading a request to writing its reply.", "kind", kind)
	out <- prometheus.MustNewConstHistogram(desc, w.Count, w.Seconds, buckets)
}

func (out sink) gauge(name, help string, value float64, label ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, label...), prometheus.GaugeValue, value)
}

func (out sink) counter(name, help string, value float64, label ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, label...), prometheus.CounterValue, value)
}

// describe takes no label, or one label's name and value.
func describe(name, help string, label ...string) *prometheus.Desc {
	var labels prometheus.Labels
	if len(label) > 0 {
		labels = prometheus.Labels{label[0]: label[1]}
	}
	return prometheus.NewDesc("tappet_"+name, help, nil, labels)
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
