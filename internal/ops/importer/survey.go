package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/resp"
)

var (
	errStaleReplica = errors.New("the source is a replica that does not hear from its master, so its keys may be old; mend that link, or import from the master")
	errResharded    = errors.New("the Redis Cluster's slots have moved, or one is half moved, so keys could be missed; run this again once it is steady")
)

func errRestarted(who role) error {
	if who == asTarget {
		return errors.New("the target has restarted or been replaced meanwhile, and may have lost keys")
	}
	return errors.New("the source or its master has restarted or been replaced meanwhile, and may have lost keys; their copies have stayed, but --prune would now delete them; check the source's data, and import again")
}

func errEvicted(who role) error {
	if who == asTarget {
		return errors.New("the target has evicted keys meanwhile; raise its maxmemory first")
	}
	return errors.New("the source has evicted keys meanwhile, so some may not have been copied; the copies of evicted keys have stayed, but --prune would now delete them; raise the source's maxmemory first")
}

func errReset(who role) error {
	return fmt.Errorf("somebody has sent CONFIG RESETSTAT to %s meanwhile, which hides whether it has evicted keys; check that it has not before you run this again, above all with --prune", who)
}

// callsIn yields the commands of INFO commandstats, and how often each has been sent.
func callsIn(statistics string) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for line := range strings.FieldsSeq(statistics) {
			line, isCommand := strings.CutPrefix(line, "cmdstat_")
			name, figures, _ := strings.Cut(line, ":")
			var calls int64
			for figure := range strings.SplitSeq(figures, ",") {
				if what, digits, _ := strings.Cut(figure, "="); what == "calls" || what == "rejected_calls" {
					n, _ := strconv.ParseInt(digits, 10, 64)
					calls += n
				}
			}
			if isCommand && !yield(name, calls) {
				return
			}
		}
	}
}

// wasReset compares two readings of INFO commandstats. A reset leaves its own line, but that may equal an earlier reset's.
// A busy server's counts may soon be as high as they were, but not those of the commands that only the first survey sends.
func wasReset(before, after string) bool {
	calls := maps.Collect(callsIn(after))
	for name, earlier := range callsIn(before) {
		if calls[name] < earlier {
			return true
		}
	}
	const reset = "cmdstat_config|resetstat"
	return fieldIn(before, reset) != fieldIn(after, reset)
}

// An origin changes whenever a server's keys may have been replaced by older ones, or by none.
type origin struct {
	process  string // This is its run_id.
	upstream string // This is the replication id of its master, if it has one.
}

func originIn(info string) origin { return origin{fieldIn(info, "run_id"), upstreamIn(info)} }

func upstreamIn(info string) string {
	if fieldIn(info, "role") != "slave" { // A master's own id changes when its first replica comes.
		return ""
	}
	return fieldIn(info, "master_replid")
}

func fieldIn(info, name string) string {
	_, rest, _ := strings.Cut(info, "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\r")
	return value
}

type slotRange struct {
	first, last int64
	master      string
}

// continues fails if the side may have lost or moved keys since an earlier survey.
func (v survey) continues(earlier survey, who role) error {
	switch {
	case !slices.Equal(v.slots, earlier.slots):
		return errResharded
	case !maps.Equal(v.origins, earlier.origins):
		return errRestarted(who)
	case v.resets != earlier.resets:
		return errReset(who)
	case v.evictions != earlier.evictions:
		return errEvicted(who)
	}
	return nil
}

// A replica answers its master once a second, and INFO says for how many whole seconds it has not.
const replicaSilenceMax = 2

// A program that only downloads the data, such as valkey-cli --rdb, is listed with the port 0.
var replicaLine = regexp.MustCompile(`^slave\d+:ip=([^,]+),port=([1-9]\d*),.*\blag=(\d+)`)

// checkReplicas fails if a master has lost one. After a failover, that is all that shows until somebody tells the old master.
func (s *side) checkReplicas() error {
	for _, addr := range slices.Sorted(maps.Keys(s.replicas)) {
		if !s.replicas[addr] {
			return fmt.Errorf("the replica at %s has left %s, and may have taken its place; find out which is the master now, and run this again with that one", addr, s.role)
		}
	}
	return nil
}

// askServer is for commands about a server, and leaves their errors among the replies.
func (r *redis) askServer(ctx context.Context, addr string, commands ...words) ([]resp.Value, error) {
	p, err := r.pipeTo(ctx, location{addr: addr})
	if err != nil {
		return nil, err
	}
	return p.do(ctx, "", commands...)
}

func (r *redis) survey(ctx context.Context) (survey, error) {
	r.mu.Lock()
	earlier := r.last
	clear(r.failed)
	r.mu.Unlock()
	v := survey{features: features{streamCounters: true, fieldsExpire: earlier.fieldsExpire}, hasFunctions: earlier.hasFunctions, origins: map[string]origin{}, statistics: map[string]string{}, resets: earlier.resets}
	v.replicas = map[string]bool{}
	for addr := range earlier.replicas {
		v.replicas[addr] = false
	}
	isFirst, masters := earlier.origins == nil, []string{r.Addr}
	if isFirst || len(earlier.slots) > 0 {
		var err error
		if v.slots, err = r.slots(ctx); err != nil {
			return v, err
		}
	}
	if len(v.slots) > 0 {
		masters = nil
		for _, s := range v.slots {
			masters = append(masters, s.master)
		}
		slices.Sort(masters)
	}
	spareBytes := int64(noLimit)
	for _, addr := range slices.Compact(masters) {
		if len(v.slots) > 0 {
			if err := r.checkNoSlotIsOpen(ctx, addr); err != nil {
				return v, err
			}
		}
		questions := []words{{"INFO"}}
		if isFirst { // These may add to the server's count of errors.
			questions = append(questions, words{"FUNCTION", "LIST"}, words{"HPTTL"})
		}
		// The statistics come last, so they show any reset that the count of evictions has had.
		replies, err := r.askServer(ctx, addr, append(questions, words{"INFO", "commandstats"})...)
		if err != nil {
			return v, err
		}
		v.statistics[addr] = replies[len(questions)].Text
		if before, isKnown := earlier.statistics[addr]; isKnown && wasReset(before, v.statistics[addr]) {
			v.resets++
		}
		if isFirst {
			v.hasFunctions = v.hasFunctions || len(replies[1].Items) > 0
			v.fieldsExpire = v.fieldsExpire || !strings.Contains(replies[2].Text, "unknown command")
		}
		spare, err := v.addMaster(r.role, addr, replies[0])
		if err != nil {
			return v, err
		}
		spareBytes = min(spareBytes, spare)
	}
	v.room = newRoom(spareBytes)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = v
	return v, nil
}

// slots returns none unless the server belongs to a cluster.
func (r *redis) slots(ctx context.Context) (slots []slotRange, _ error) {
	replies, err := r.askServer(ctx, r.Addr, words{"CLUSTER", "SLOTS"}, words{"INFO", "cluster"})
	if err != nil {
		return nil, err
	}
	for _, s := range replies[0].Items {
		if len(s.Items) < 3 || len(s.Items[2].Items) < 2 {
			return nil, fmt.Errorf("%s's answer to CLUSTER SLOTS is not that of a Redis", r.role)
		}
		host, _, _ := net.SplitHostPort(r.Addr)
		addr := net.JoinHostPort(cmp.Or(s.Items[2].Items[0].Text, host), fmt.Sprint(s.Items[2].Items[1].Int))
		slots = append(slots, slotRange{s.Items[0].Int, s.Items[1].Int, addr})
	}
	if len(slots) == 0 && strings.Contains(replies[1].Text, "cluster_enabled:1") {
		return nil, fmt.Errorf("%s is a cluster, but names no masters: %s", r.role, cmp.Or(replies[0].Text, "it has no slots"))
	}
	slices.SortFunc(slots, func(a, b slotRange) int { return cmp.Compare(a.first, b.first) })
	return slots, nil
}

// checkNoSlotIsOpen is for a master of a cluster. The keys of a slot that is half moved may be at a master that CLUSTER SLOTS does not name.
func (r *redis) checkNoSlotIsOpen(ctx context.Context, addr string) error {
	switch replies, err := r.askServer(ctx, addr, words{"CLUSTER", "NODES"}); {
	case err != nil:
		return err
	case replies[0].Kind == resp.Error:
		return fmt.Errorf("%s is a cluster, so its user needs the ACL rule +cluster|nodes: %s", r.role, replies[0].Text)
	case strings.Contains(replies[0].Text, "->-") || strings.Contains(replies[0].Text, "-<-"):
		return errResharded
	}
	return nil
}

// addMaster returns what the master has left of its maxmemory.
func (v *survey) addMaster(who role, addr string, info resp.Value) (spareBytes int64, _ error) {
	if info.Kind == resp.Error || !strings.Contains(info.Text, "# Keyspace") {
		return 0, fmt.Errorf("%s at %s does not list its databases in INFO: %.200s", who, addr, info.Text)
	}
	v.origins[addr] = originIn(info.Text)
	fields := map[string]string{}
	for line := range strings.FieldsSeq(info.Text) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = value
		found, version := shard{addr: addr}, 0
		if _, err := fmt.Sscanf(line, "db%d:keys=%d", &found.database, &found.keys); err == nil {
			v.shards = append(v.shards, found)
		} else if replica := replicaLine.FindStringSubmatch(line); replica != nil {
			silentFor, _ := strconv.Atoi(replica[3])
			v.replicas[net.JoinHostPort(replica[1], replica[2])] = silentFor <= replicaSilenceMax
		} else if _, err := fmt.Sscanf(line, "redis_version:%d", &version); err == nil && version < 7 {
			v.streamCounters = false
		}
	}
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(fields[name], 10, 64) // One that is absent counts as 0.
		return n
	}
	v.changes += fmt.Sprintln(fields["rdb_changes_since_last_save"], fields["rdb_last_save_time"])
	v.evictions += number("evicted_keys")
	v.replicaOffset += fields["slave_repl_offset"]
	switch {
	case fields["loading"] == "1":
		return 0, fmt.Errorf("%s at %s is still loading its data", who, addr)
	case who == asTarget && fields["role"] == "slave":
		return 0, fmt.Errorf("the target at %s is a replica; give its master", addr)
	case fields["master_link_status"] == "down":
		return 0, errStaleReplica
	case number("maxmemory") > 0:
		return number("maxmemory") - number("used_memory"), nil
	}
	return noLimit, nil
}
