package bench

import (
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

// Only recent versions of Redis and Valkey have IFEQ, and none has it for several keys. So these
// are scripts, as in their lock libraries. The arguments are the value expected, one new value for
// each key, and perhaps PX and a time. Only the primary runs them: replicas are sent the plain writes.
const (
	ifAbsent = `if redis.call('EXISTS', unpack(KEYS)) > 0 then return 0 end `
	ifEquals = `for _, k in ipairs(KEYS) do if redis.call('GET', k) ~= ARGV[1] then return 0 end end `
	// A party must end at one instant, and PX would read the clock for each key. If that instant
	// passes during the script, Redis deletes the later keys at once, so the others go too.
	thenSet = `for i, k in ipairs(KEYS) do redis.call('SET', k, ARGV[1+i]) end
		local ms = ARGV[3+#KEYS]
		if ms then
			local now = redis.call('TIME')
			local at = string.format('%d', now[1]*1000 + math.ceil(now[2]/1000) + ms)
			for _, k in ipairs(KEYS) do redis.call('PEXPIREAT', k, at) end
			if redis.call('EXISTS', unpack(KEYS)) < #KEYS then redis.call('DEL', unpack(KEYS)) end
		end
		return 1`
	thenDel = `return redis.call('DEL', unpack(KEYS))`
)

// scripts has each script by its digest.
var scripts = map[string]string{}

func script(source string) string {
	digest := fmt.Sprintf("%x", sha1.Sum([]byte(source)))
	scripts[digest] = source
	return digest
}

var (
	releaseScript = script(ifEquals + thenDel)
	setScripts    = map[client.Condition]string{
		client.Always: script(thenSet), client.IfAbsent: script(ifAbsent + thenSet), client.IfEquals: script(ifEquals + thenSet),
	}
)

// redisDialect uses only what Redis has had since 5.0. It has no tokens, so no write is sent twice.
func redisDialect(c *client.Command) (before, after []string, repeatable bool) {
	count := strconv.Itoa(len(c.Keys))
	after = append(make([]string, 0, 4+2*len(c.Keys)), c.Keys[1:]...)
	switch {
	case c.Kind == client.Del:
		return []string{"EVALSHA", releaseScript, count}, append(after, c.Expect), false
	case c.If == client.Always && c.TTL == 0:
		after = after[:0]
		for i, key := range c.Keys {
			after = append(after, key, c.Values[i])
		}
		return []string{"MSET"}, after[1:], false
	case c.If == client.IfAbsent && len(c.Keys) == 1:
		before, after = []string{"SET"}, append(after, c.Values[0], "NX")
	default:
		before, after = []string{"EVALSHA", setScripts[c.If], count}, append(append(after, c.Expect), c.Values...)
	}
	if c.TTL > 0 {
		after = append(after, "PX", strconv.FormatInt(c.TTL.Milliseconds(), 10))
	}
	return before, after, false
}

// DriverFor returns the driver that suits whatever listens at addr.
func DriverFor(ctx context.Context, addr string, access resp.Dialer) string {
	conn, err := access.Dial(ctx, addr)
	if err != nil {
		return OwnDriver // which will say what is wrong
	}
	defer conn.Close()
	var refusal resp.ServerError
	if _, err := conn.Do(ctx, "ONCE"); errors.As(err, &refusal) && strings.Contains(string(refusal), "unknown command") {
		return RedisDriver
	}
	return OwnDriver
}
