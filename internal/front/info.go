package front

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"net"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/wire"
)

func init() {
	register(row{Row: named("info", -1), role: security.ReadOnly, slow: info, ofProcess: true})
}

// runID names this process for as long as it runs.
var runID = func() string {
	var id [20]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}()

// infoSections have the fields of Redis's INFO that clients and meters look for, apart by spaces. They leave out those that Tappet does not measure.
var infoSections = []struct {
	name      string
	fields    func(task) string
	onlyInAll bool
}{
	{name: "Server", fields: task.serverInfo},
	{name: "Clients", fields: task.clientsInfo},
	{name: "Memory", fields: task.memoryInfo},
	{name: "Persistence", fields: func(task) string { return "loading:0 rdb_bgsave_in_progress:0 aof_enabled:1 aof_rewrite_in_progress:0" }},
	{name: "Stats", fields: task.statsInfo},
	{name: "Replication", fields: func(task) string { return "role:master connected_slaves:0" }},
	{name: "CPU", fields: cpuInfo},
	{name: "Commandstats", fields: task.commandsInfo, onlyInAll: true},
	{name: "Errorstats", fields: task.errorsInfo},
	{name: "Cluster", fields: func(t task) string { return fmt.Sprint("cluster_enabled:", wire.Bit(!t.isPlain())) }},
}

func info(t task, args [][]byte) ([]byte, error) {
	asked := func(name string) bool {
		return slices.ContainsFunc(args[1:], func(arg []byte) bool { return bytes.EqualFold(arg, []byte(name)) })
	}
	all, usual := asked("all") || asked("everything"), len(args) == 1 || asked("default")
	var parts []string
	add := func(section, fields string) {
		parts = append(parts, strings.Join(append([]string{"# " + section}, strings.Fields(fields)...), "\r\n")+"\r\n")
	}
	for _, section := range infoSections {
		if all || usual && !section.onlyInAll || asked(section.name) {
			add(section.name, section.fields(t))
		}
	}
	// Clients take every line of Keyspace for a database, so what qualifies it has a section of its own.
	if keyspace := all || usual || asked("keyspace"); keyspace || asked("tappet") {
		count, groups := t.keyCount()
		if all || usual || asked("tappet") {
			add("Tappet", fmt.Sprintf(groupsLine, count.Groups, groups))
		}
		if keyspace {
			add("Keyspace", count.fields())
		}
	}
	return t.version.AppendText(nil, strings.Join(parts, "\r\n")), nil
}

func (t task) serverInfo() string {
	up := int(time.Since(t.started).Seconds())
	_, port, _ := net.SplitHostPort(t.addr)
	return fmt.Sprintf("redis_version:%s server_name:tappet redis_mode:%s os:%s arch_bits:%d process_id:%d run_id:%s tcp_port:%s "+
		"server_time_usec:%d uptime_in_seconds:%d uptime_in_days:%d",
		redisVersion, t.mode(), runtime.GOOS, strconv.IntSize, os.Getpid(), runID, port, time.Now().UnixMicro(), up, up/(24*60*60))
}

func (t task) clientsInfo() string {
	return fmt.Sprintf("connected_clients:%d maxclients:%d blocked_clients:%d", t.connections.open(), t.config.ConnectionsMax, t.blocked.Load())
}

func (t task) memoryInfo() string {
	used := usedMemory()
	peak := t.gauges.notePeak(used)
	fields := sizeFields("used_memory", used) + residentMemory() + sizeFields("used_memory_peak", peak) +
		fmt.Sprintf("used_memory_peak_perc:%.2f%% ", 100*float64(used)/float64(peak))
	if t.config.DataBytes != nil {
		fields += fmt.Sprintf("used_memory_dataset:%d ", t.config.DataBytes())
	}
	return fields + sizeFields("maxmemory", uint64(t.config.maxmemory())) + "maxmemory_policy:noeviction"
}

// sizeFields gives a number of bytes twice, the second time as Redis writes it for people.
func sizeFields(name string, bytes uint64) string {
	human := fmt.Sprint(bytes, "B")
	for i, unit := range "KMGT" {
		if size := uint64(1) << (10 * (i + 1)); bytes >= size {
			human = fmt.Sprintf("%.2f%c", float64(bytes)/float64(size), unit)
		}
	}
	return fmt.Sprintf("%s:%d %s_human:%s ", name, bytes, name, human)
}

func (t task) statsInfo() string {
	stats := t.Stats()
	return fmt.Sprintf("total_connections_received:%d total_commands_processed:%d instantaneous_ops_per_sec:%.0f rejected_connections:%d "+
		"evicted_keys:0 acl_access_denied_auth:%d %s", t.sessions.Load(), stats.Commands, t.gauges.rate(), stats.Dropped, stats.LoginsFailed, t.figuresInfo())
}

func cpuInfo(task) string {
	var usage unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return fmt.Sprintf("used_cpu_sys:%f used_cpu_user:%f", float64(usage.Stime.Nano())/1e9, float64(usage.Utime.Nano())/1e9)
}

func (t task) commandsInfo() string {
	usage := t.usageNow()
	var fields strings.Builder
	for _, name := range slices.Sorted(maps.Keys(usage.Commands)) {
		calls, micros := usage.Commands[name].Calls, usage.Commands[name].Wait.Microseconds()
		fmt.Fprintf(&fields, "cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f ", name, calls, micros, float64(micros)/float64(calls))
	}
	return fields.String()
}

// usedMemory counts the garbage that has not been collected yet too.
func usedMemory() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64() + uint64(arena.Measure().Used)
}

// residentMemory gives no field where there is no /proc to tell.
func residentMemory() string {
	var size, resident int
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &size, &resident); err != nil {
		return ""
	}
	return sizeFields("used_memory_rss", uint64(resident*os.Getpagesize()))
}
