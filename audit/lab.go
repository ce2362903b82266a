package main

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// labCases judge the project's own judges.
func labCases() []trial {
	return []trial{
		{"B18 torture's faults outlast its plan", longTorture},
		{"B19 bench judges one sound Redis", soundRedis},
	}
}

// longTorture asks for faults after each of which a node rests. The last must still meet a load.
func longTorture() {
	out, status := tappet("torture", "--json", "--html", filepath.Join(scratch, "torture.html"), "--duration", "0", "--overlap=false",
		"--rate", "2000", "--seats", "10000", "--faults", "slow-disk,slow-disk,slow-disk,slow-disk,power-cut")
	var report struct {
		Strikes []struct {
			From time.Duration `json:"from_ns"`
		}
		Load struct {
			Elapsed time.Duration `json:"elapsed_ns"`
		}
	}
	check(json.NewDecoder(strings.NewReader(out)).Decode(&report))
	for _, s := range report.Strikes {
		judges.faults.Add(1)
		judges.expect(status == 0 && s.From < report.Load.Elapsed, "it exits with %d; a fault struck at %v, and the load ended at %v", status, s.From, report.Load.Elapsed)
	}
}

// soundRedis runs one command at a time, so it is linearizable. Parties are large, and holds short.
func soundRedis() {
	redis := exec.Command("redis-server", "--bind", "127.0.0.1", "--port", "21800", "--save", "", "--dir", scratch)
	check(redis.Start())
	defer redis.Process.Kill()
	time.Sleep(time.Second)
	out, status := tappet(strings.Fields("bench --duration 5s --rate 3000 --clients 200 --seats 64 --party 32 --coach-reads 0.3 --hold 5ms 127.0.0.1:21800")...)
	judges.expect(status == 0, "it exits with %d: %s", status, out[max(0, len(out)-500):])
}
