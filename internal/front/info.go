package front

import (
	"bytes"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/wire"
)

// info gives the fields of Redis's INFO that clients and meters look for.
func info(c *conn, args [][]byte, b []byte) []byte {
	s := c.loop.server
	stats := s.Stats()
	var usage unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &usage)
	sections := []struct{ name, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s server_name:tappet redis_mode:%s process_id:%d uptime_in_seconds:%.0f",
			redisVersion, s.mode(), os.Getpid(), time.Since(s.started).Seconds())},
		{"Clients", fmt.Sprintf("connected_clients:%d maxclients:%d blocked_clients:%d", stats.Connections, s.config.ConnectionsMax, s.blocked.Load())},
		{"Memory", fmt.Sprintf("used_memory:%d %s maxmemory:%d maxmemory_policy:noeviction", usedMemory(), residentMemory(), s.config.MemoryBytesMax)},
		{"Persistence", "loading:0"},
		{"Stats", fmt.Sprintf("total_connections_received:%d total_commands_processed:%d rejected_connections:%d acl_access_denied_auth:%d",
			s.sessions.Load(), stats.Commands, stats.Dropped, stats.LoginsFailed)},
		{"Replication", "role:master connected_slaves:0"},
		{"CPU", fmt.Sprintf("used_cpu_sys:%f used_cpu_user:%f", float64(usage.Stime.Nano())/1e9, float64(usage.Utime.Nano())/1e9)},
		{"Cluster", fmt.Sprintf("cluster_enabled:%d", wire.Bit(!s.isPlain()))},
		{"Keyspace", s.keyspace()},
	}
	asked := func(name string) bool {
		return slices.ContainsFunc(args[1:], func(arg []byte) bool { return bytes.EqualFold(arg, []byte(name)) })
	}
	all := len(args) == 1 || asked("all") || asked("default") || asked("everything")
	var parts []string
	for _, section := range sections {
		if all || asked(section.name) {
			lines := append([]string{"# " + section.name}, strings.Fields(section.fields)...)
			parts = append(parts, strings.Join(lines, "\r\n")+"\r\n")
		}
	}
	return c.version.AppendText(b, strings.Join(parts, "\r\n"))
}

// keyspace has no line for an empty database, as in Redis. There too, an avg_ttl of 0 means unknown.
func (s *Server) keyspace() string {
	if s.config.Keys == nil {
		return ""
	}
	all, expiring := s.config.Keys()
	if all == 0 {
		return ""
	}
	return fmt.Sprintf("db0:keys=%d,expires=%d,avg_ttl=0", all, expiring)
}

// usedMemory counts the garbage that has not been collected yet too.
func usedMemory() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// residentMemory gives no field where there is no /proc to tell.
func residentMemory() string {
	var size, resident int
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &size, &resident); err != nil {
		return ""
	}
	return fmt.Sprint("used_memory_rss:", resident*os.Getpagesize())
}
