package script

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab/backend"
)

// A shop is one way to book seats: a script that holds some, one that sells them and one that frees them, and a small read.
type shop struct {
	name    string
	sources [3]string
	// call returns the keys and the arguments of a script.
	call func(step int, tag string, b booking) (keys, args []string)
	read func(tag string, b booking) command.Batch
}

type booking struct{ number, seat, party, leg, legs int }

func (b booking) seats() (seats []string) {
	for i := range b.party {
		seats = append(seats, fmt.Sprint(b.seat+i))
	}
	return seats
}

func shops() []shop {
	hold, confirm, release := backend.Sources()
	return []shop{{
		name: "hashes", sources: [3]string{hold, confirm, release},
		call: func(step int, tag string, b booking) (keys, args []string) {
			keys = []string{tag, fmt.Sprint(tag, ":booking:", b.number)}
			for leg := range b.legs * (1 - step%2) {
				keys = append(keys, fmt.Sprint(tag, ":leg:", b.leg+leg))
			}
			if step == 0 {
				args = []string{fmt.Sprint(b.number), `{"passenger":"A. N. Other","fare":"advance single","pence":4650}`}
			}
			return keys, append(args, b.seats()...)
		},
		read: func(tag string, b booking) command.Batch {
			return command.New("hmget", append([]string{fmt.Sprint(tag, ":leg:", b.leg)}, b.seats()...)...)
		},
	}, {
		name: "mixed", sources: [3]string{`
			for i = 2, #ARGV do if redis.call('SISMEMBER', KEYS[1], ARGV[i]) == 1 then return 0 end end
			redis.call('SADD', KEYS[1], unpack(ARGV, 2))
			redis.call('ZADD', KEYS[2], redis.call('INCR', KEYS[4]), ARGV[1])
			redis.call('SET', KEYS[3], cjson.encode({state = 'held', seats = {unpack(ARGV, 2)}}), 'PX', 600000)
			return 1`, `
			local text = redis.call('GET', KEYS[3])
			if not text or redis.call('ZREM', KEYS[2], ARGV[1]) == 0 then return 0 end
			local record = cjson.decode(text)
			record.state = 'sold'
			redis.call('SET', KEYS[3], cjson.encode(record))
			redis.call('EXPIRE', KEYS[3], 86400)
			return redis.call('INCR', KEYS[4])`, `
			local text = redis.call('GET', KEYS[3])
			if not text then return 0 end
			redis.call('SREM', KEYS[1], unpack(cjson.decode(text).seats))
			redis.call('ZREM', KEYS[2], ARGV[1])
			redis.call('DEL', KEYS[3])
			return redis.call('INCR', KEYS[4])`},
		call: func(_ int, tag string, b booking) (keys, args []string) {
			return []string{fmt.Sprint(tag, ":taken:", b.leg), tag + ":holds", fmt.Sprint(tag, ":booking:", b.number), tag + ":version"},
				append([]string{fmt.Sprint(b.number)}, b.seats()...)
		},
		read: func(tag string, b booking) command.Batch {
			return command.New("sismember", fmt.Sprint(tag, ":taken:", b.leg), fmt.Sprint(b.seat))
		},
	}}
}

// requests returns so many scripts, and as many reads, for trains of which a few are far more popular than the others.
func (s shop) requests(trains, count int) (writes, reads []command.Batch) {
	dice, open := rand.New(rand.NewPCG(1, 2)), make([][2][]booking, trains)
	popularity := rand.NewZipf(dice, 1.1, 1, uint64(trains-1))
	scripts := [...]*Script{load(s.sources[0]), load(s.sources[1]), load(s.sources[2])}
	for n := range count {
		train := popularity.Uint64()
		tag, held, sold := fmt.Sprintf("{train:%d}:4f9a1c2e", train), &open[train][0], &open[train][1]
		step, b := 0, booking{1_000_000 + n, dice.IntN(508), 1 + dice.IntN(4), dice.IntN(4), 1 + dice.IntN(3)}
		reads = append(reads, s.read(tag, b))
		switch {
		case len(*sold) > 48:
			step, b, *sold = 2, (*sold)[0], (*sold)[1:]
		case len(*held) > 8:
			step, b, *held, *sold = 1, (*held)[0], (*held)[1:], append(*sold, (*held)[0])
		default:
			*held = append(*held, b)
		}
		keys, args := s.call(step, tag, b)
		batch := command.New("evalsha", slices.Concat([]string{scripts[step].SHA(), fmt.Sprint(len(keys))}, keys, args)...)
		if err := batch.Attach(scripts[step]); err != nil {
			panic(err)
		}
		writes = append(writes, batch)
	}
	return writes, reads
}

// warm fetches later requests into the cache, as a node does.
func warm(batches []command.Batch, next int) {
	prefetch.Value(&batches[(next+8)%len(batches)])
	later := &batches[(next+4)%len(batches)]
	later.Warm()
	prefetch.Start(later.Rows())
	prefetch.Start(later.Scripts())
}

// BenchmarkRush times what a leader and a follower do for each script, and for each small read.
// An entry has the scripts of one turn, and is committed two turns later. A follower applies several at once.
func BenchmarkRush(b *testing.B) {
	const count, perTurn, turnsToCommit, perRun = 20_000, 8, 2, 3
	for _, s := range shops() {
		for _, trains := range []int{1, 1000} {
			b.Run(fmt.Sprint(s.name, "/", trains), func(b *testing.B) {
				writes, reads := s.requests(trains, count)
				var spent [4]time.Duration
				log, entries := bytes.Repeat([]byte{1}, 600*count), make([][]byte, count/perTurn)
				b.ReportAllocs()
				for b.Loop() {
					leader, follower := kv.New(), kv.New()
					overlay, at := kv.NewOverlay(leader), time.Now()
					lap := func(phase int) {
						now := time.Now()
						spent[phase], at = spent[phase]+now.Sub(at), now
					}
					var runner command.Runner
					var r command.Reply
					log, entries = log[:0], entries[:0]
					for turn := range count / perTurn {
						now := time.Duration(turn+1) * 200 * time.Microsecond
						for i := turn * perTurn; i < (turn+1)*perTurn; i++ {
							warm(writes, i)
							draft := overlay.Draft(now)
							runner.Run(draft, &writes[i], command.Clocks{Wall: 1}, &r)
							draft.Admit()
						}
						entry := overlay.Seal()
						log = append(log, entry...)
						entries = append(entries, log[len(log)-len(entry):])
						if lap(0); turn >= turnsToCommit {
							leader.Apply(entries[turn-turnsToCommit])
							overlay.Trim()
						}
						lap(1)
						for i := turn * perTurn; i < (turn+1)*perTurn; i++ {
							warm(reads, i)
							runner.Read(leader, &reads[i], now, 1, &r)
						}
						lap(2)
					}
					for run := range slices.Chunk(entries, perRun) {
						follower.Apply(run...)
					}
					lap(3)
					leader.Close()
					follower.Close()
				}
				for phase, name := range []string{"run", "commit", "read", "follow"} {
					b.ReportMetric(float64(spent[phase])/float64(b.N*count), "ns/"+name)
				}
			})
		}
	}
}
