package front

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(row{Row: named("config", -2), role: security.ReadOnly, local: config})
}

// config is CONFIG GET. It describes the node in the words of the settings that libraries and tools ask Redis about.
func config(c *conn, args [][]byte, b []byte) []byte {
	var w command.Word
	if len(args) > 2 && string(w.Of(args[1])) == "set" && string(w.Of(args[2])) == "notify-keyspace-events" {
		return resp.AppendError(b, "ERR Tappet has no keyspace notifications; use FEED, which records every change and expiry in a stream")
	}
	if len(args) < 3 || string(w.Of(args[1])) != "get" {
		return appendUnknownSubcommand(b, args, "GET")
	}
	patterns := args[2:]
	if len(bytes.Join(patterns, []byte(" "))) > glob.PatternBytesMax {
		return resp.AppendError(b, "ERR the patterns may be at most 256 bytes")
	}
	var found []any
	for _, s := range c.server.settings() {
		asks := func(pattern []byte) bool { return glob.Match(bytes.ToLower(pattern), []byte(s.name)) }
		if slices.ContainsFunc(patterns, asks) {
			found = append(found, s.name, s.value)
		}
	}
	return appendFields(b, c.version, found...)
}

type setting struct{ name, value string }

func (s *Server) settings() []setting {
	return []setting{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"cluster-require-full-coverage", "no"},
		{"databases", strconv.Itoa(s.databases())},
		{"maxclients", strconv.Itoa(s.config.ConnectionsMax)},
		{"maxmemory", strconv.FormatInt(s.config.maxmemory(), 10)},
		{"maxmemory-policy", "noeviction"},
		{"notify-keyspace-events", ""},
		{"proto-max-bulk-len", strconv.Itoa(command.ValueBytesMax)},
		{"save", ""},
		{"slowlog-log-slower-than", strconv.FormatInt(slowTime.Microseconds(), 10)},
		{"slowlog-max-len", strconv.Itoa(slowEntriesMax)},
		{"timeout", "0"},
	}
}

// maxmemory is 0 at a proxy, which holds no data.
func (c *Config) maxmemory() int64 {
	if c.MemoryBytesMax == nil {
		return 0
	}
	return c.MemoryBytesMax()
}
