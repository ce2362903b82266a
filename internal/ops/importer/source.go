package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// sourcePatience is how long the source may keep silent.
const sourcePatience = 30 * time.Second

var errStaleReplica = errors.New("the source is a replica that does not hear from its master, so its keys may be old; mend that link, or import from the master")

var errRestarted = errors.New("the source or its master has restarted or been replaced meanwhile, and may have lost keys; their copies have stayed, but --prune would now delete them; check the source's data, and import again")

// A Source says how to reach a Redis or a Valkey, or any node of a cluster of them.
type Source struct {
	Addr               string
	Username, Password string
	TLS                *tls.Config
	// Database, if it is set, is the only one to copy.
	Database *int
}

// ParseSource reads a URL or a HOST:PORT. No error quotes it, since it may hold a password.
func ParseSource(text string) (s Source, _ error) {
	if !strings.Contains(text, "://") {
		text = "redis://" + text
	}
	u, err := url.Parse(strings.TrimSpace(text))
	if err != nil || u.Hostname() == "" || u.RawQuery != "" || u.Fragment != "" || !slices.Contains([]string{"redis", "rediss", "valkey", "valkeys"}, u.Scheme) {
		return s, errors.New("the source must look like redis://USER:PASSWORD@HOST:PORT, with rediss:// for TLS, and with odd characters in the password written as %XX")
	}
	if number := strings.TrimPrefix(u.Path, "/"); number != "" {
		n, err := strconv.ParseUint(number, 10, 31)
		if err != nil {
			return s, errors.New("only the number of a database may follow the source's port")
		}
		s.Database = new(int(n))
	}
	s.Addr, s.Password = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")), u.User.Username() // As for redis-cli, a lone word is a password.
	if password, given := u.User.Password(); given {
		s.Username, s.Password = u.User.Username(), password
	}
	if u.Scheme == "rediss" || u.Scheme == "valkeys" {
		s.TLS = new(tls.Config)
	}
	return s, nil
}

// A shard is one database of one of the source's masters.
type shard struct {
	addr     string
	database int
	keys     int64
	origin   origin // If it is set, the server must still have it.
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

// A survey is what the source says of itself at one moment.
type survey struct {
	shards        []shard
	slots         []slotRange       // Only a cluster has any.
	origins       map[string]origin // This has each master's.
	changes       string            // This differs after a write.
	version       int               // This is the oldest master's major version.
	hasFunctions  bool
	fieldsExpire  bool // The fields of a hash may have expiries.
	evictions     int64
	spareBytes    int64  // This is the least that any master has left of its maxmemory.
	replicaOffset string // Only a replica has one. It moves whenever the replica hears from its master.
}

func (s Source) survey(ctx context.Context) (v survey, _ error) {
	first, err := s.open(ctx, shard{addr: s.Addr})
	if err != nil {
		return v, err
	}
	defer first.close()
	v.spareBytes, v.origins = noLimit, map[string]origin{}
	masters := map[string]bool{}
	replies, err := first.do(ctx, "", words{"CLUSTER", "SLOTS"}, words{"INFO", "cluster"})
	if err != nil {
		return v, err
	}
	for _, r := range replies[0].Items {
		if len(r.Items) < 3 || len(r.Items[2].Items) < 2 {
			return v, errors.New("the source's answer to CLUSTER SLOTS is not that of a Redis")
		}
		host, _, _ := net.SplitHostPort(s.Addr)
		addr := net.JoinHostPort(cmp.Or(r.Items[2].Items[0].Text, host), fmt.Sprint(r.Items[2].Items[1].Int))
		masters[addr], v.slots = true, append(v.slots, slotRange{r.Items[0].Int, r.Items[1].Int, addr})
	}
	if len(masters) == 0 && strings.Contains(replies[1].Text, "cluster_enabled:1") {
		return v, fmt.Errorf("the source is a cluster, but names no masters: %s", cmp.Or(replies[0].Text, "it has no slots"))
	}
	if len(masters) == 0 {
		masters[s.Addr] = true
	}
	slices.SortFunc(v.slots, func(a, b slotRange) int { return cmp.Compare(a.first, b.first) })
	for _, addr := range slices.Sorted(maps.Keys(masters)) {
		if err := v.addMaster(ctx, s, addr); err != nil {
			return v, err
		}
	}
	return v, nil
}

func (v *survey) addMaster(ctx context.Context, s Source, addr string) error {
	p, err := s.open(ctx, shard{addr: addr})
	if err != nil {
		return err
	}
	defer p.close()
	replies, err := p.do(ctx, "", words{"INFO"}, words{"FUNCTION", "LIST"}, words{"HPTTL"})
	if err != nil {
		return err
	}
	info := replies[0]
	if info.Kind == resp.Error || !strings.Contains(info.Text, "# Keyspace") {
		return fmt.Errorf("the source at %s does not list its databases in INFO: %.200s", addr, info.Text)
	}
	v.hasFunctions = v.hasFunctions || len(replies[1].Items) > 0
	v.fieldsExpire = v.fieldsExpire || !strings.Contains(replies[2].Text, "unknown command")
	v.origins[addr] = originIn(info.Text)
	fields := map[string]string{}
	for line := range strings.FieldsSeq(info.Text) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = value
		found, version := shard{addr: addr, origin: v.origins[addr]}, 0
		if _, err := fmt.Sscanf(line, "db%d:keys=%d", &found.database, &found.keys); err == nil {
			v.shards = append(v.shards, found)
		} else if _, err := fmt.Sscanf(line, "redis_version:%d", &version); err == nil {
			v.version = min(cmp.Or(v.version, version), version)
		}
	}
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(fields[name], 10, 64) // One that is absent counts as 0.
		return n
	}
	v.changes += fmt.Sprintln(fields["rdb_changes_since_last_save"], fields["rdb_last_save_time"])
	v.evictions += number("evicted_keys")
	v.replicaOffset += fields["slave_repl_offset"]
	if limit := number("maxmemory"); limit > 0 {
		v.spareBytes = min(v.spareBytes, limit-number("used_memory"))
	}
	switch {
	case fields["loading"] == "1":
		return fmt.Errorf("the source at %s is still loading its data", addr)
	case fields["master_link_status"] == "down":
		return errStaleReplica
	}
	return nil
}
