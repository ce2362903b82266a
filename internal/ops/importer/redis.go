package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Redis says how to reach a Redis or a Valkey, or any node of a cluster of them.
type Redis struct {
	Addr               string
	Username, Password string
	TLS                *tls.Config
	// Database is the one that the URL names, if any.
	Database *int
}

// ParseRedis reads a URL or a HOST:PORT. No error quotes it, since it may hold a password.
// A lone word before the @ is the user if a password is given beside the URL. Otherwise it is the password, as for redis-cli.
func ParseRedis(text, password string) (s Redis, _ error) {
	if !strings.Contains(text, "://") {
		text = "redis://" + text
	}
	u, err := url.Parse(strings.TrimSpace(text))
	if err != nil || u.Hostname() == "" || u.RawQuery != "" || u.Fragment != "" || !slices.Contains([]string{"redis", "rediss", "valkey", "valkeys"}, u.Scheme) {
		return s, errors.New("the Redis's URL must look like redis://USER:PASSWORD@HOST:PORT, with rediss:// for TLS, and with odd characters in the password written as %XX")
	}
	if number := strings.TrimPrefix(u.Path, "/"); number != "" {
		n, err := strconv.ParseUint(number, 10, 31)
		if err != nil {
			return s, errors.New("only the number of a database may follow the Redis's port")
		}
		s.Database = new(int(n))
	}
	s.Addr, s.Password = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")), u.User.Username()
	if inURL, given := u.User.Password(); given || password != "" {
		s.Username, s.Password = u.User.Username(), cmp.Or(password, inURL)
	}
	if u.Scheme == "rediss" || u.Scheme == "valkeys" {
		s.TLS = new(tls.Config)
	}
	return s, nil
}

// A redis is a Redis in use. It connects to each database of each master when it must.
type redis struct {
	Redis
	role role

	mu      sync.Mutex
	last    survey
	origins map[string]origin // This is what each address had when it was first reached.
	pipes   map[location]*pipe
	failed  map[location]error // These are not tried again until the next survey, so that thousands of keys do not each wait for a server that is down.
	spare   map[location][]*pipe
	closed  bool
}

// A location is one database of one server.
type location struct {
	addr     string
	database int
}

func (s Redis) connect(ctx context.Context, as role) server {
	r := &redis{Redis: s, role: as, origins: map[string]origin{}, pipes: map[location]*pipe{}, failed: map[location]error{}, spare: map[location][]*pipe{}}
	context.AfterFunc(ctx, r.close)
	return r
}

func (r *redis) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for _, p := range r.pipes {
		p.fail(errClosed)
	}
	for _, pipes := range r.spare {
		for _, p := range pipes {
			p.fail(errClosed)
		}
	}
}

func (r *redis) lost(addr string, cause error) error {
	return lostError{fmt.Errorf("lost %s at %s: %w", r.role, addr, cause)}
}

// errNoDatabase is for a database that the server lacks, or that its user may not select.
var errNoDatabase = errors.New("the database cannot be selected")

// dial needs the lock. It fails if the server has restarted since it was first reached.
func (r *redis) dial(ctx context.Context, at location) (*resp.Conn, error) {
	if r.closed {
		return nil, errClosed
	}
	ctx, cancel := context.WithTimeout(ctx, silenceMax)
	defer cancel()
	conn, err := resp.Dialer{TLS: r.TLS}.Dial(ctx, at.addr)
	if err != nil {
		return nil, lostError{fmt.Errorf("cannot reach %s at %s: %w", r.role, at.addr, err)}
	}
	if r.Password != "" {
		_, err = conn.Do(ctx, slices.DeleteFunc(words{"AUTH", r.Username, r.Password}, func(w string) bool { return w == "" })...)
	}
	var info resp.Value
	if err == nil {
		info, err = conn.Do(ctx, "INFO")
	}
	if first, known := r.origins[at.addr]; err == nil && known && originIn(info.Text) != first {
		conn.Close()
		return nil, errRestarted(r.role)
	}
	if err == nil && at.database != 0 {
		var said resp.Value
		if said, err = conn.Do(ctx, "SELECT", strconv.Itoa(at.database)); strings.HasPrefix(said.Text, "ERR") || strings.HasPrefix(said.Text, "NOPERM") {
			err = fmt.Errorf("%w: %w", errNoDatabase, err)
		}
	}
	if err != nil {
		conn.Close()
		if !isRefusal(err) {
			return nil, r.lost(at.addr, err)
		}
		return nil, fmt.Errorf("%s at %s: %w", r.role, at.addr, err)
	}
	r.origins[at.addr] = originIn(info.Text)
	conn.Replies.StringBytesMax = command.ValueBytesMax + 1 // That is enough to refuse its key.
	return conn, nil
}

// newPipe needs the lock.
func (r *redis) newPipe(ctx context.Context, at location) (*pipe, error) {
	if err := r.failed[at]; err != nil {
		return nil, err
	}
	conn, err := r.dial(ctx, at)
	if err != nil {
		r.failed[at] = err
		return nil, err
	}
	return newPipe(conn, r, at.addr, r.origins[at.addr]), nil
}

// pipeTo returns the pipe that all goroutines share.
func (r *redis) pipeTo(ctx context.Context, at location) (p *pipe, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p = r.pipes[at]; p != nil && !p.isBroken() {
		return p, nil
	}
	if p, err = r.newPipe(ctx, at); err == nil {
		r.pipes[at] = p
	}
	return p, err
}

// borrow returns a pipe that nobody else uses until it is given back.
func (r *redis) borrow(ctx context.Context, at location) (*pipe, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	spare := slices.DeleteFunc(r.spare[at], (*pipe).isBroken)
	if r.spare[at] = spare[:max(len(spare)-1, 0)]; len(spare) > 0 {
		return spare[len(spare)-1], nil
	}
	return r.newPipe(ctx, at)
}

func (r *redis) giveBack(at location, p *pipe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spare[at] = append(r.spare[at], p); r.closed {
		p.fail(errClosed)
	}
}

func (r *redis) open(ctx context.Context, s shard) (store, listing, error) {
	p, err := r.pipeTo(ctx, location{s.addr, s.database})
	r.mu.Lock()
	defer r.mu.Unlock()
	return p, scan(ctx, p, r.role == asSource && r.last.room.isAmple()), err
}

func (r *redis) database(number int) database { return redisDatabase{r, number} }

// A redisDatabase sends each command to the master of its key.
type redisDatabase struct {
	*redis
	number int
}

func (d redisDatabase) locate(key string) location {
	d.mu.Lock()
	slots := d.last.slots
	d.mu.Unlock()
	if len(slots) > 0 {
		if i, _ := slices.BinarySearchFunc(slots, int64(placement.Slot([]byte(key))), func(s slotRange, slot int64) int { return cmp.Compare(s.last, slot) }); i < len(slots) {
			return location{slots[i].master, d.number}
		}
	}
	return location{d.Addr, d.number}
}

func (d redisDatabase) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	p, err := d.pipeTo(ctx, d.locate(key))
	switch {
	case errors.Is(err, errNoDatabase) && d.role == asTarget:
		return nil, refusal(fmt.Sprintf("the target has no database %d, or its user may not select that; --into can put the key in another", d.number))
	case errors.Is(err, errNoDatabase) && !d.hasKeys():
		return nowhere{}.do(ctx, key)
	case err != nil:
		return nil, err
	case d.role == asTarget && len(commands) > 1:
		return p.transact(ctx, commands)
	}
	return p.do(ctx, key, commands...)
}

func (d redisDatabase) hasKeys() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.last.shards, func(s shard) bool { return s.database == d.number })
}

// watch takes a connection for the job alone, since that is what a Redis's watch belongs to.
func (d redisDatabase) watch(j job) (_ store, end func(), err error) {
	if err := j.takePlace(); err != nil {
		return nil, nil, err
	}
	at := d.locate(j.key)
	p, err := d.borrow(j.ctx, at)
	if err != nil {
		return nil, nil, err
	}
	end = func() { d.giveBack(at, p) }
	if _, err := ask(j.ctx, p, j.key, words{"UNWATCH"}, words{"WATCH", j.key}); err != nil {
		end()
		return nil, nil, err
	}
	return redisWatch{p}, end, nil
}

type redisWatch struct{ *pipe }

func (w redisWatch) do(ctx context.Context, _ string, commands ...words) ([]resp.Value, error) {
	return w.transact(ctx, commands)
}
