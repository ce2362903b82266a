package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"
)

// A receipt is a write whose two halves each store a word that no other write has.
type receipt struct {
	*request
	answeredAt time.Time
}

// receiptForms have @ for a small number, and 1st and 2nd for the two words. Those with a bar are transactions.
var receiptForms = []string{
	"MSET 1st v 2nd v", "SET {@}1st 2nd EX 9000", "HSETEX hash@ EX 9000 FIELDS 2 1st v 2nd v", "RPUSH list@ 1st 2nd", "SADD set@ 1st 2nd", "XADD stream@ * 1st 2nd",
	"ZADD zset@ 1 1st|APPEND text@ 2nd", "HSET hash@ 1st v|RPUSH list@ 2nd", "FCALL both 2 set@ hash@ 1st 2nd", "SET {@}staged 1st|RENAME {@}staged 2nd",
}

const receiptLibrary = `#!lua name=receipts
redis.register_function('both', function(keys, args)
	redis.call('SADD', keys[1], args[1])
	return redis.call('HSETEX', keys[2], 'EX', 9000, 'FIELDS', 1, args[2], 'v')
end)`

var receiptWord = regexp.MustCompile(`<v\w+:[12]>`)

func writeReceipt(c *caller, id string) receipt {
	var commands [][]string
	blanks := strings.NewReplacer("@", fmt.Sprint(c.rng.IntN(200)), "1st", "<"+id+":1>", "2nd", "<"+id+":2>")
	for form := range strings.SplitSeq(blanks.Replace(pick(c.rng, receiptForms...)), "|") {
		commands = append(commands, strings.Fields(form))
	}
	if len(commands) > 1 {
		commands = inTransaction(commands...)
	}
	r := c.send(id, commands...)
	if _, refused := r.reply.(serverError); refused && r.ending == done {
		r.ending = notDone
		accounted.expect(strings.HasPrefix(fmt.Sprint(r.reply), "READONLY"), "%q gets %v", commands, r.reply) // That is from a standby that is being founded.
		c.hangUp()
	}
	return receipt{r, time.Now()}
}

// startReceipts returns a function that gives the record, once the load has stopped.
func (p *pair) startReceipts(databases ...int) func() []receipt {
	p.insistIn(1, "FUNCTION", "LOAD", "REPLACE", receiptLibrary)
	var mu sync.Mutex
	var receipts []receipt
	for i := range 48 {
		p.repeat(i%3/2, 40*time.Millisecond, func(c *caller) {
			c.database = databases[i%len(databases)]
			r := writeReceipt(c, p.load.fresh())
			mu.Lock()
			defer mu.Unlock()
			receipts = append(receipts, r)
		})
	}
	return func() []receipt { return receipts }
}

// A promotion is what the operator was told of one.
type promotion struct {
	safeUntil time.Time
	// unlistedUntil is set if the list was said to be incomplete.
	unlistedUntil time.Time
	listed        map[string]int
}

func countWords(counts map[string]int, text string) {
	for _, word := range receiptWord.FindAllString(strings.NewReplacer(`\u003c`, "<", `\u003e`, ">").Replace(text), -1) {
		counts[word]++
	}
}

// promotions kills the primary again and again, at times behind a link that has been cut. Each write must then be there whole and once, or else be listed.
func promotions() {
	p := foundPair("--log-bytes", "64MiB") // This is the default. A restart forgets the log before the last checkpoint.
	defer p.close()
	p.start()
	receipts := p.startReceipts(0, 0, 0, 3)
	var all []promotion
	for round := range *rounds {
		p.reshape(round)
		time.Sleep(time.Second + time.Duration(p.rng.IntN(1000))*time.Millisecond)
		all = append(all, p.promote(filepath.Join(p.dir, fmt.Sprint("lost-", round))))
	}
	p.load.stop()
	time.Sleep(2 * time.Second) // A write that was left in doubt may still take effect.
	p.compareSites()
	stored := map[string]int{}
	for name, it := range p.contentsAt(p.forwarders[0]) {
		countWords(stored, name+it.value)
	}
	lost := 0
	for _, r := range receipts() {
		if !r.account(stored, all) {
			lost++
		}
	}
	accounted.faults.Add(int64(len(all)))
	accounted.expect(lost > 0, "no write was lost, so this has tested too little")
	log.Printf("%s: %d writes were kept, and %d acknowledged ones lost", p.doing, len(stored)/2, lost)
}

func (p *pair) promote(list string) (told promotion) {
	if p.rng.IntN(3) == 0 {
		p.setLink(stalled)
		time.Sleep(time.Second)
	}
	kill(p.primary.nodes()...)
	p.standby.net.reset()
	p.primary.net.reset()
	p.setLink(oneWay)
	out := p.order("promote", "--primary-is-stopped", p.standby.anyURL())
	told = promotion{safeUntil: must(time.Parse(time.RFC3339, regexp.MustCompile(`\S+T\S+Z`).FindString(out))), listed: map[string]int{}}
	p.primary, p.standby = p.standby, p.primary
	p.struck++
	p.settle()
	out, status := tappet("standby", "rejoin", "--lost", list, p.primary.anyURL(), p.standby.anyURL())
	if status != 0 {
		accounted.expect(strings.Contains(out, "has merged some groups away since the cut."), "%s", out)
		log.Printf("%s: %s", p.doing, out)
		told.unlistedUntil = time.Now()
		p.foundStandbyAfresh()
	}
	countWords(told.listed, string(must(os.ReadFile(list))))
	return told
}

func (p *pair) foundStandbyAfresh() {
	kill(p.standby.nodes()...)
	for _, n := range p.standby.nodes() {
		wipe(n)
	}
	p.order("stop", "--standby-is-gone", p.primary.anyURL())
	start(p.standby.nodes()...)
	p.standby.found(4)
	p.start()
}

// account reports false for a write that was acknowledged and lost.
func (r receipt) account(stored map[string]int, promotions []promotion) bool {
	first, second := "<"+r.id+":1>", "<"+r.id+":2>"
	accounted.expect(stored[first] == stored[second] && stored[first] <= 1, "%+v is there %d and %d times", *r.request, stored[first], stored[second])
	if r.ending != done || stored[first] > 0 {
		refusal.expect(r.ending != notDone || stored[first] == 0, "%+v is there", *r.request)
		return true
	}
	for _, p := range promotions {
		if p.listed[first] > 0 && p.listed[second] > 0 {
			accounted.expect(!r.answeredAt.Before(p.safeUntil), "%+v was lost, though it was answered %v before the printed time", *r.request, p.safeUntil.Sub(r.answeredAt))
			return false
		} else if r.answeredAt.After(p.safeUntil) && r.answeredAt.Before(p.unlistedUntil) {
			return false
		}
	}
	accounted.breach("%+v is neither there nor listed whole", *r.request)
	return false
}
