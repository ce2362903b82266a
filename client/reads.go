package client

import (
	"slices"
	"strings"
)

// A node's replies come in order, and a write's waits for disks and perhaps for a distant site. So calls that only read have links of their own.

// readingCommands are the commands that change nothing, in order. The list only chooses a link, so a command that it lacks is merely slower.
var readingCommands = strings.Fields(`
	bitcount bitfield_ro bitpos dbsize digest eval_ro evalsha_ro exists expiretime fcall_ro get getbit getrange
	hexists hexpiretime hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals
	keys lcs lindex llen lpos lrange memory mget object
	pexpiretime pttl randomkey scan scard sdiff sinter sintercard sismember smembers smismember sort_ro srandmember sscan
	strlen substr sunion touch ttl type xinfo xlen xpending xrange xread xrevrange zcard zcount zdiff zinter zintercard zlexcount
	zmscore zrandmember zrange zrangebylex zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion`)

func mayWrite(words []string) bool {
	if len(words) == 0 {
		return true
	}
	_, found := slices.BinarySearch(readingCommands, strings.ToLower(words[0]))
	return !found
}

func (p *payload) OnlyReads() bool {
	switch {
	case p.Kind == Other:
		return !mayWrite(p.Args)
	case p.Kind == Transaction:
		return !slices.ContainsFunc(p.Queued, mayWrite)
	}
	return !p.writes()
}
