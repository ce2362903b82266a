package importer

import (
	"bufio"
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
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// sourcePatience is how long the source may keep silent.
const sourcePatience = 30 * time.Second

var errStaleReplica = errors.New("the source is a replica that does not hear from its master, so its keys may be old; mend that link, or import from the master")

var errRestarted = errors.New("the source has restarted meanwhile, and may have lost keys; their copies have stayed, but --prune would now delete them; check the source's data, and import again")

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
	process  string // If it is set, the server must still have this run_id.
}

type slotRange struct {
	first, last int64
	master      string
}

// A survey is what the source says of itself at one moment.
type survey struct {
	shards        []shard
	slots         []slotRange       // Only a cluster has any.
	processes     map[string]string // This is the run_id of each master.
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
	v.spareBytes, v.processes = noLimit, map[string]string{}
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
	v.processes[addr] = processIn(info.Text)
	fields := map[string]string{}
	for line := range strings.FieldsSeq(info.Text) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = value
		found, version := shard{addr: addr, process: v.processes[addr]}, 0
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

func (v survey) hasRestartedSince(earlier survey) bool {
	for addr, process := range v.processes {
		if was, known := earlier.processes[addr]; known && was != process {
			return true
		}
	}
	return false
}

func processIn(info string) string {
	_, rest, _ := strings.Cut(info, "\nrun_id:")
	id, _, _ := strings.Cut(rest, "\r")
	return id
}

// A pipe is a connection to a shard, on which the commands of many goroutines are pipelined.
type pipe struct {
	asked  chan *question
	broken context.Context // Its cause says why.
	close  func()
}

type question struct {
	commands []words
	replies  []resp.Value
	answered chan struct{}
}

func (s Source) open(ctx context.Context, at shard) (*pipe, error) {
	dialing, cancel := context.WithTimeout(ctx, sourcePatience)
	defer cancel()
	conn, err := resp.Dialer{TLS: s.TLS}.Dial(dialing, at.addr)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the source at %s: %w", at.addr, err)
	}
	if s.Password != "" {
		_, err = conn.Do(dialing, slices.DeleteFunc(words{"AUTH", s.Username, s.Password}, func(w string) bool { return w == "" })...)
	}
	if err == nil && at.process != "" { // A later restart breaks the connection.
		var info resp.Value
		if info, err = conn.Do(dialing, "INFO"); err == nil && processIn(info.Text) != at.process {
			conn.Close()
			return nil, errRestarted
		}
	}
	if err == nil && at.database != 0 {
		_, err = conn.Do(dialing, "SELECT", strconv.Itoa(at.database))
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("the source at %s: %w", at.addr, err)
	}
	conn.Replies.StringBytesMax = command.ValueBytesMax + 1 // That is enough to refuse its key.
	broken, breakOff := context.WithCancelCause(ctx)
	context.AfterFunc(broken, func() { conn.Close() })
	p := &pipe{make(chan *question, workers), broken, func() { breakOff(net.ErrClosed) }}
	sent := make(chan *question, workers+1) // Each worker, and the scan, asks one question at a time.
	for _, half := range []func(*resp.Conn, chan *question) error{p.send, p.receive} {
		go func() { breakOff(fmt.Errorf("lost the source at %s: %w", at.addr, half(conn, sent))) }()
	}
	return p, nil
}

func (p *pipe) send(conn *resp.Conn, sent chan *question) error {
	for out := bufio.NewWriter(conn); ; {
		select {
		case q := <-p.asked:
			sent <- q
			for _, command := range q.commands {
				out.Write(resp.AppendCommand(out.AvailableBuffer(), command...))
			}
		case <-p.broken.Done():
			return p.broken.Err()
		}
		if len(p.asked) == 0 {
			if err := out.Flush(); err != nil {
				return err
			}
		}
	}
}

func (p *pipe) receive(conn *resp.Conn, sent chan *question) error {
	for {
		select {
		case q := <-sent:
			conn.SetReadDeadline(time.Now().Add(sourcePatience))
			for range q.commands {
				reply, err := conn.Replies.Read()
				if err != nil {
					return err
				}
				q.replies = append(q.replies, reply)
			}
			close(q.answered)
		case <-p.broken.Done():
			return p.broken.Err()
		}
	}
}

func (p *pipe) do(_ context.Context, _ string, commands ...words) ([]resp.Value, error) {
	q := &question{commands, make([]resp.Value, 0, len(commands)), make(chan struct{})}
	select {
	case p.asked <- q:
	case <-p.broken.Done():
	}
	select {
	case <-q.answered:
		return q.replies, nil
	case <-p.broken.Done():
		return nil, context.Cause(p.broken)
	}
}

// A router is a database of the source, for keys that no scan of it has found. It connects to each key's master when it must.
type router struct {
	ctx      context.Context
	source   Source
	survey   survey
	database int

	mu    sync.Mutex
	pipes map[string]*pipe
}

func (r *router) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	p, err := r.pipeFor(key)
	// The source may have no such database, or have no keys in it and forbid SELECT. Either answers TYPE.
	said, _ := errors.AsType[resp.ServerError](err)
	isEmpty := !slices.ContainsFunc(r.survey.shards, func(s shard) bool { return s.database == r.database })
	if r.database != 0 && isEmpty && (strings.HasPrefix(string(said), "ERR") || strings.HasPrefix(string(said), "NOPERM")) {
		return []resp.Value{{Kind: resp.Status, Text: "none"}}, nil
	}
	if err != nil {
		return nil, err
	}
	return p.do(ctx, key, commands...)
}

func (r *router) pipeFor(key string) (p *pipe, err error) {
	addr, slot := r.source.Addr, int64(placement.Slot([]byte(key)))
	if i := slices.IndexFunc(r.survey.slots, func(s slotRange) bool { return s.first <= slot && slot <= s.last }); i >= 0 {
		addr = r.survey.slots[i].master
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p = r.pipes[addr]; p == nil {
		if p, err = r.source.open(r.ctx, shard{addr: addr, database: r.database, process: r.survey.processes[addr]}); err == nil {
			r.pipes[addr] = p
		}
	}
	return p, err
}

func (r *router) close() {
	for _, p := range r.pipes {
		p.close()
	}
}
