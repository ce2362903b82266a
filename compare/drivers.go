package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"strconv"

	goredis "github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/harrowgate/tappet/client"
)

// A driver is a client library. A command's first argument is its key.
// An answer is the text of a string or a number. That of an array is its length, a colon, and the answer of its last item.
type driver interface {
	send(ctx context.Context, words ...string) (string, error)
	eval(ctx context.Context, s script, key string, args ...string) (string, error)
	transact(ctx context.Context, commands ...[]string) (string, error)
	Close()
}

// A script is in the form that each library wants.
type script struct {
	own     *client.Script
	rueidis *rueidis.Lua
	goRedis *goredis.Script
}

func newScript(source string) script {
	return script{client.NewScript(source), rueidis.NewLuaScript(source), goredis.NewScript(source)}
}

// An endpoint says where a driver connects, and as whom.
type endpoint struct {
	addrs              []string
	standalone         bool
	tls                *tls.Config
	username, password string
}

type ownDriver struct{ *client.Client }

func dialOwn(ctx context.Context, e endpoint) (driver, error) {
	c, err := client.Dial(ctx, client.Options{Addrs: e.addrs, TLS: e.tls, Username: e.username, Password: e.password, ConnsPerNode: 4})
	return ownDriver{c}, err
}

func (d ownDriver) send(ctx context.Context, words ...string) (string, error) {
	return d.do(ctx, client.Command{Kind: client.Other, Keys: words[1:2], Args: words})
}

func (d ownDriver) eval(ctx context.Context, s script, key string, args ...string) (string, error) {
	return d.do(ctx, client.Command{Kind: client.Eval, Script: s.own, Keys: []string{key}, Args: args})
}

func (d ownDriver) transact(ctx context.Context, commands ...[]string) (string, error) {
	return d.do(ctx, client.Command{Kind: client.Transaction, Keys: commands[0][1:2], Queued: commands})
}

func (d ownDriver) do(ctx context.Context, command client.Command) (answer string, _ error) {
	result := d.Do(ctx, command)
	r := result.Reply
	for ; len(r.Items) > 0; r = r.Items[len(r.Items)-1] {
		answer += strconv.Itoa(len(r.Items)) + ":"
	}
	return answer + r.Text, cmp.Or(result.Err, r.Err)
}

// rueidisDriver pipelines its callers' requests over four connections to each server.
type rueidisDriver struct{ rueidis.Client }

func dialRueidis(_ context.Context, e endpoint) (driver, error) {
	c, err := newRueidis(e)
	return rueidisDriver{c}, err
}

func newRueidis(e endpoint) (rueidis.Client, error) {
	return rueidis.NewClient(rueidis.ClientOption{
		InitAddress: e.addrs, TLSConfig: e.tls, Username: e.username, Password: e.password, ForceSingleClient: e.standalone,
		DisableCache: true, AlwaysPipelining: true, PipelineMultiplex: 2,
	})
}

func (d rueidisDriver) command(words []string) rueidis.Completed {
	return d.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build()
}

func (d rueidisDriver) send(ctx context.Context, words ...string) (string, error) {
	return rueidisAnswer(d.Do(ctx, d.command(words)))
}

func (d rueidisDriver) eval(ctx context.Context, s script, key string, args ...string) (string, error) {
	return rueidisAnswer(s.rueidis.Exec(ctx, d.Client, []string{key}, args))
}

func (d rueidisDriver) transact(ctx context.Context, commands ...[]string) (string, error) {
	all := rueidis.Commands{d.B().Multi().Build()}
	for _, words := range commands {
		all = append(all, d.command(words))
	}
	return rueidisAnswer(d.DoMulti(ctx, append(all, d.B().Exec().Build())...)[len(all)])
}

func rueidisAnswer(result rueidis.RedisResult) (answer string, _ error) {
	m, err := result.ToMessage()
	for err == nil && m.IsArray() {
		items, _ := m.ToArray()
		if answer += strconv.Itoa(len(items)) + ":"; len(items) == 0 {
			return answer, nil
		}
		m = items[len(items)-1]
	}
	last, lastErr := m.ToAny()
	return answer + answerOf(last), cmp.Or(err, lastErr)
}

// goRedisDriver does not pipeline, and has the library's default pool of connections.
type goRedisDriver struct{ client goredis.UniversalClient }

func dialGoRedis(_ context.Context, e endpoint) (driver, error) {
	return goRedisDriver{goredis.NewUniversalClient(&goredis.UniversalOptions{
		Addrs: e.addrs, IsClusterMode: !e.standalone, TLSConfig: e.tls, Username: e.username, Password: e.password,
	})}, nil
}

func (d goRedisDriver) Close() { d.client.Close() }

func (d goRedisDriver) send(ctx context.Context, words ...string) (string, error) {
	value, err := d.client.Do(ctx, anys(words)...).Result()
	return answerOf(value), err
}

func (d goRedisDriver) eval(ctx context.Context, s script, key string, args ...string) (string, error) {
	value, err := s.goRedis.Run(ctx, d.client, []string{key}, anys(args)...).Result()
	return answerOf(value), err
}

func (d goRedisDriver) transact(ctx context.Context, commands ...[]string) (string, error) {
	var last *goredis.Cmd
	pipe := d.client.TxPipeline()
	for _, words := range commands {
		last = pipe.Do(ctx, anys(words)...)
	}
	all, err := pipe.Exec(ctx)
	return fmt.Sprint(len(all), ":", answerOf(last.Val())), err
}

func anys(words []string) []any {
	all := make([]any, len(words))
	for i, word := range words {
		all[i] = word
	}
	return all
}

func answerOf(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case []any:
		if len(value) > 0 {
			return fmt.Sprint(len(value), ":", answerOf(value[len(value)-1]))
		}
	case map[string]any:
		return answerOfMap(value)
	case map[any]any:
		return answerOfMap(value)
	}
	return fmt.Sprint(value)
}

// answerOfMap takes any value for the last, since a map has lost its order.
func answerOfMap[K comparable](pairs map[K]any) string {
	for _, value := range pairs {
		return fmt.Sprint(2*len(pairs), ":", answerOf(value))
	}
	return "0:"
}
