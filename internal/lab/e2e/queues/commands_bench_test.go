package queues

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// In a form, # is a random number below the size of the collections, and (words)x5 is those words five times.
// The keys are made for each size by the fillers. A form that removes elements comes with one that puts them back.
var (
	fillers = []string{"SET {k}:# value:#", "HSET h field:# value:#", "SADD s member:#", "SADD {s}2 member:#1", "ZADD z # member:#", "RPUSH l item:#", "XADD x * seat # state sold"}
	forms   = []string{
		"GET {k}:#", "SET {k}:# value:#", "SET {k}:# value:# EX 1000", "INCR n:#", "INCRBYFLOAT f:# 0.1", "MGET ({k}:#)x100", "MSET ({k}:# value:#)x100", "SETRANGE {k}:# 2 xy",
		"EXPIRE {k}:# 1000", "EXISTS {k}:#", "SCAN 0 COUNT 100", "SETBIT b # 1", "GETBIT b #", "BITCOUNT b",
		"HGET h field:#", "HMGET h (field:#)x100", "HSET h field:# value:#", "HSET h (field:# value:#)x100", "HINCRBY h2 field:# 1", "HSET h new:# 1; HDEL h new:#", "HSCAN h 0 COUNT 100", "HRANDFIELD h 10",
		"SISMEMBER s member:#", "SADD s (new:#)x100; SREM s (new:#)x100", "SADD s new:#; SPOP s", "SRANDMEMBER s 10", "SINTERCARD 2 s {s}2 LIMIT 10",
		"ZSCORE z member:#", "ZRANK z member:#", "ZCOUNT z # +inf", "ZRANGE z 0 99 WITHSCORES", "ZADD z # member:#", "ZINCRBY z 1.5 member:#",
		"ZADD z (# member:#)x500", "ZADD z2 (# member:#)x500; DEL z2", "ZADD z # new:#; ZPOPMIN z",
		"LINDEX l #", "LRANGE l 0 99", "LSET l # item:#", "RPUSH l item:#; LPOP l", "RPOPLPUSH l l", "RPUSH l (item:#)x100; LPOP l 100",
		"XREAD COUNT 10 STREAMS x 0", "XADD x * seat 4 state sold", "XADD y MAXLEN ~ 10000 * seat 4 state sold",
	}
	repetition = regexp.MustCompile(`\((.*?)\)x(\d+)`)
)

// spell returns the lines of a form, and takes its numbers from a function.
func spell(form string, number func() int) string {
	form = repetition.ReplaceAllStringFunc(form, func(part string) string {
		match := repetition.FindStringSubmatch(part)
		times, _ := strconv.Atoi(match[2])
		return strings.Repeat(match[1]+" ", times)
	})
	parts := strings.Split(strings.ReplaceAll(form, "; ", "\r\n"), "#")
	for i := range len(parts) - 1 {
		parts[i] += strconv.Itoa(number())
	}
	return strings.Join(parts, "") + "\r\n"
}

// pipelineOf returns about 100 kB of commands, but at most 500 times the form, and how many times that is.
func pipelineOf(form string, size int) (lines string, times int) {
	var b strings.Builder
	for ; times < 500 && b.Len() < 100_000; times++ {
		b.WriteString(spell(form, func() int { return rand.IntN(size) }))
	}
	return b.String(), times
}

func (c benchConn) pipeline(lines string) {
	c.send(lines)
	for range strings.Count(lines, "\n") {
		c.receive()
	}
}

// BenchmarkCommands reports the server's processor time for each form in a deep pipeline, on small and large collections.
func BenchmarkCommands(b *testing.B) {
	for _, size := range []int{16, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			eachServer(b, func(b *testing.B, addr string) { timeForms(b, dial(b, addr), size) })
		})
	}
}

func timeForms(b *testing.B, c benchConn, size int) {
	for _, filler := range fillers {
		for first := 0; first < size; first += 1000 {
			var lines strings.Builder
			for i := first; i < min(first+1000, size); i++ {
				lines.WriteString(spell(filler, func() int { return i }))
			}
			c.pipeline(lines.String())
		}
	}
	for _, form := range forms {
		b.Run(form, func(b *testing.B) {
			var pipelines [32]struct {
				lines string
				times int
			}
			for i := range pipelines {
				pipelines[i].lines, pipelines[i].times = pipelineOf(form, size)
			}
			c, sent := benchConn{c.Conn, b}, 0
			before, _ := c.usage()
			for i := 0; b.Loop(); i++ {
				next := pipelines[i%len(pipelines)]
				c.pipeline(next.lines)
				sent += next.times
			}
			after, _ := c.usage()
			b.ReportMetric((after-before)*1e6/float64(sent), "cpu-µs/form")
		})
	}
}
