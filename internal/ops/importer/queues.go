package importer

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// A jobQueue is a library whose scripts, transactions or blocking calls use keys of many slots. It is slow in database 0, or fails there.
type jobQueue struct {
	library string
	prefix  string // All its keys have this. It is empty if they have none in common.
}

// jobQueueOf recognises a library by a key that it always has. A key with a {tag} shows that it is in its cluster mode, and needs no help.
func jobQueueOf(key string) (_ jobQueue, found bool) {
	first, rest, _ := strings.Cut(key, ":")
	last := key[strings.LastIndexByte(key, ':')+1:]
	var q jobQueue
	switch {
	case first == "bull" && (last == "meta" || last == "id"), last == "stalled-check" && strings.Contains(rest, ":"):
		q = jobQueue{"BullMQ or Bull", first + ":"}
	case first == "bq" && last == "id":
		q = jobQueue{"Bee-Queue", "bq:"}
	case key == "rq:queues":
		q = jobQueue{"RQ", "rq:"}
	case key == "resque:queues":
		q = jobQueue{"Resque", "resque:"}
	case strings.HasPrefix(key, "_kombu.binding."):
		q = jobQueue{library: "Celery"}
	case key == "queues" || key == "stat:processed":
		q = jobQueue{library: "Sidekiq"}
	}
	return q, q.library != "" && !strings.Contains(key, "{")
}

const jobQueuesMax = 20

// jobQueues are those that are on their way into Tappet's database 0.
type jobQueues struct {
	mu    sync.Mutex
	notes []string
}

func (all *jobQueues) look(from int, key string) {
	q, found := jobQueueOf(key)
	if !found {
		return
	}
	rule, remedy := fmt.Sprint(from), "Its keys have no prefix in common, so give the whole database a number"
	if q.prefix != "" {
		rule, remedy = q.prefix+"*", "Give it a numbered database"
		if from != 0 {
			rule = fmt.Sprint(from, "/", rule)
		}
	}
	note := fmt.Sprintf("The source seems to hold a job queue of %s. In database 0 its keys are spread over the cluster, which makes it slow, and can stop it altogether. "+
		"%s, as with --into '%s=1', and end its URL in /1.", q.library, remedy, rule)
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.notes) < jobQueuesMax && !slices.Contains(all.notes, note) {
		all.notes = append(all.notes, note)
	}
}
