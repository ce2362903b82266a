package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/bits"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/redis/rueidis"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

// A dialect words a write for one kind of server: what comes before the first key, and what after.
// It says whether the write may be sent twice. A reply of nil or 0 must mean that it was refused.
type dialect func(*client.Command) (before, after []string, repeatable bool)

// stock carries the load over rueidis, a Redis Cluster client that knows nothing of Tappet.
// As in a program that uses it, each request in progress is a goroutine.
type stock struct {
	rueidis.Client
	dialect dialect
	// believesErrors takes every error but UNCERTAIN to mean that a write was not done, as a forwarder promises.
	believesErrors bool
	// hadSpare is set once the server has sent a reply too many. No call may have been waiting then, so all later ones report it.
	hadSpare *atomic.Bool
}

// dialStock connects rueidis to anything that speaks Redis, clustered or not.
func dialStock(job Job, dial Dial, access resp.Dialer, dialect dialect) (Store, error) {
	if access.Username == resp.DefaultUser { // Redis 5 has no users.
		access.Username = ""
	}
	hadSpare := new(atomic.Bool)
	c, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: job.Addrs, Username: access.Username, Password: access.Password, TLSConfig: access.TLS,
		DisableCache:      true,
		ConnWriteTimeout:  3 * time.Second,
		Dialer:            net.Dialer{Timeout: time.Second},
		PipelineMultiplex: multiplex(job.Connections),
		AlwaysPipelining:  true,
		DialCtxFn: func(ctx context.Context, addr string, dialer *net.Dialer, config *tls.Config) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
			defer cancel()
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			if config != nil && config.ServerName == "" {
				config = config.Clone()
				config.ServerName, _, _ = net.SplitHostPort(addr)
			}
			if config != nil {
				conn = tls.Client(conn, config)
			}
			return &countedConn{Conn: conn, hadSpare: hadSpare}, nil
		},
	})
	if err != nil {
		return nil, err
	}
	return stock{c, dialect, job.Driver == PlainDriver, hadSpare}, nil
}

// multiplex returns rueidis's way of saying up to so many connections a node: a power of two.
func multiplex(connections int) int {
	if connections == 1 {
		return -1
	}
	return min(bits.Len(uint(connections))-1, rueidis.MaxPipelineMultiplex)
}

func (s stock) Go(call *client.Call) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), call.Deadline)
		call.Result = client.Result{Saw: call.Saw[:0], Outcome: client.Done}
		if s.hadSpare.Load() {
			call.Outcome, call.Err = client.NotDone, errSpareReply
		} else if call.Kind == client.Get {
			if call.Err = s.read(ctx, call); call.Err != nil {
				call.Outcome = client.NotDone
			}
		} else if call.Err = s.write(ctx, call); call.Err != nil {
			call.Outcome = client.Unknown // even an error from the server may follow an attempt that was lost
			if said, is := rueidis.IsRedisErr(call.Err); is && s.believesErrors && !strings.HasPrefix(said.Error(), "UNCERTAIN") {
				call.Outcome = client.NotDone
			}
		}
		cancel()
		call.Finished(call)
	}()
}

func misfit(reply rueidis.RedisMessage) error {
	return fmt.Errorf("the reply %.100s %w", reply.String(), resp.ErrMisfit)
}

func (s stock) read(ctx context.Context, call *client.Call) (err error) {
	var reply rueidis.RedisMessage
	var values []rueidis.RedisMessage
	if len(call.Keys) == 1 {
		reply, err = s.Do(ctx, s.B().Get().Key(call.Keys[0]).Build()).ToMessage()
		values = []rueidis.RedisMessage{reply}
	} else if reply, err = s.Do(ctx, s.B().Mget().Key(call.Keys...).Build()).ToMessage(); reply.IsArray() {
		values, err = reply.ToArray()
	}
	if err != nil && !rueidis.IsRedisNil(err) {
		return err
	}
	if len(values) != len(call.Keys) || slices.ContainsFunc(values, func(v rueidis.RedisMessage) bool { return !v.IsString() && !v.IsNil() }) {
		return misfit(reply)
	}
	for _, value := range values {
		text, absent := value.ToString()
		call.Saw = append(call.Saw, client.Value{Data: text, Found: absent == nil})
	}
	return nil
}

func (s stock) write(ctx context.Context, call *client.Call) error {
	before, after, repeatable := s.dialect(&call.Command)
	command := s.B().Arbitrary(before...).Keys(call.Keys[0]).Args(after...).Build()
	if repeatable {
		command = command.ToRetryable()
	}
	reply, err := s.Do(ctx, command).ToMessage()
	if refusal, is := rueidis.IsRedisErr(err); is && refusal.IsNoScript() { // so nothing was run
		before[0], before[1] = "EVAL", scripts[before[1]]
		reply, err = s.Do(ctx, s.B().Arbitrary(before...).Keys(call.Keys[0]).Args(after...).Build()).ToMessage()
	}
	if call.Refused = rueidis.IsRedisNil(err); call.Refused {
		return nil
	}
	if err == nil && reply.IsInt64() {
		call.Reply.Int, _ = reply.AsInt64()
		call.Refused = call.Reply.Int == 0
	} else if text, _ := reply.ToString(); err == nil && text != "OK" {
		return misfit(reply)
	}
	return err
}

// tappetDialect puts a token on every write.
func tappetDialect(c *client.Command) (before, after []string, repeatable bool) {
	after = append(make([]string, 0, 8+2*len(c.Keys)), uuid.Must(uuid.NewV7()).String())
	return []string{"ONCE"}, appendWrite(after, c), true
}

// plainDialect leaves the tokens to a forwarder.
func plainDialect(c *client.Command) (before, after []string, repeatable bool) {
	words := appendWrite(make([]string, 0, 8+2*len(c.Keys)), c)
	at := slices.Index(words, c.Keys[0])
	return words[:at], words[at+1:], false
}

// appendWrite appends a write in Tappet's own commands.
func appendWrite(words []string, c *client.Command) []string {
	switch count := strconv.Itoa(len(c.Keys)); {
	case c.Kind == client.Eval:
		return append(words, c.Script.Words(c.Keys, c.Args...)...)
	case c.Kind == client.Del:
		return append(append(append(words, "MDELIFEQ", count), c.Keys...), c.Expect)
	case len(c.Keys) == 1:
		words = append(words, "SET")
	default:
		words = append(words, "MSETEX", count)
	}
	for i, key := range c.Keys {
		words = append(words, key, c.Values[i])
	}
	switch c.If {
	case client.IfAbsent:
		words = append(words, "NX")
	case client.IfEquals:
		words = append(words, "IFEQ", c.Expect)
	}
	if c.TTL > 0 {
		words = append(words, "PX", strconv.FormatInt(c.TTL.Milliseconds(), 10))
	}
	return words
}
