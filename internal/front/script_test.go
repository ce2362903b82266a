package front

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/script"
)

// scripted fills in a dialogue about one script, which increments its key.
func scripted(dialogue string) string {
	const source = "return redis.call('incr',KEYS[1])"
	sha := script.Sum([]byte(source))
	return strings.NewReplacer("$SOURCE", `"`+source+`"`, "$SHA", string(sha[:]), "$UPPER", strings.ToUpper(string(sha[:])),
		"$TOKEN", uuid.Must(uuid.NewV7()).String(), "$OTHER", uuid.Must(uuid.NewV7()).String()).Replace(dialogue)
}

func TestScriptsAreLoadedAndForgotten(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.play(scripted(`
		EVALSHA $SHA 1 k -> NOSCRIPT…
		EVALSHA $SHA 0 -> NOSCRIPT…
		SCRIPT LOAD $SOURCE -> "$SHA"
		SCRIPT EXISTS $UPPER x -> [1 0]
		SCRIPT SHOW $SHA -> $SOURCE
		EVALSHA $UPPER 1 k -> 1
		EVALSHA_RO $SHA 1 k -> ERR Write commands are not allowed from read-only scripts…
		SCRIPT FLUSH -> OK
		SCRIPT EXISTS $SHA -> [0]
		EVAL $SOURCE 1 k -> 2
		EVALSHA $SHA 1 k -> 3
		EVALSHA $SHA 2 k other -> 4
		EVALSHA $SHA 2 k -> ERR Number of keys can't be greater than number of args
		SCRIPT LOAD ( -> ERR Error compiling script…
		EVAL ( 1 k -> ERR Error compiling script…
		SCRIPT EXISTS 28ed3a797da3c48c309a4ef792147f3c56cfec40 -> [0]
		SCRIPT KILL -> NOTBUSY…`))
	u.send(encode("EVAL", strings.Repeat(" ", 200<<10), "0"))
	u.expect("ERR the script is too large…")
}

// B3087. An address cannot pass its seed on, so if its draws counted, one that leads to a key would have to win twice.
func TestAScriptWithNoKeysHasFairOdds(t *testing.T) {
	r := newRig(t, Config{})
	u, key, taken := r.dial(), "", 0
	for i := 0; placement.Slot([]byte(key)) != slotLedHere(r.view); i++ { // The rig's groups cannot borrow.
		key = fmt.Sprint(i)
	}
	for range 600 {
		if u.send(encode("EVAL", "if math.random() < 0.5 then redis.call('incr', ARGV[1]) return 1 end return 0", "0", key)); u.reply() == "1" {
			taken++
		}
	}
	if taken < 225 || taken > 375 {
		t.Errorf("the branch was taken %d times in 600", taken)
	}
}

func TestAScriptWithATokenRunsOnceHoweverItIsNamed(t *testing.T) {
	newRig(t, Config{}).dial().play(scripted(`
		ONCE k $TOKEN EVALSHA $SHA 1 k -> NOSCRIPT…
		ONCE k $TOKEN EVAL $SOURCE 1 k -> 1
		ONCE k $TOKEN EVALSHA $UPPER 1 k -> 1
		SCRIPT FLUSH -> OK
		ONCE k $TOKEN EVALSHA $SHA 1 k -> 1
		ONCE k $TOKEN EVAL "return 5" 1 k -> ERR this token was used with other arguments…
		MULTI -> OK
		INCR k -> QUEUED
		EVALSHA $SHA 1 k -> QUEUED
		ONCE k $OTHER EXEC -> NOSCRIPT…
		GET k -> "1"`))
}

func TestAScriptThatFailsLeavesItsTransactionStanding(t *testing.T) {
	newRig(t, Config{}).dial().play(scripted(`
		MULTI -> OK
		EVALSHA $SHA 1 other -> QUEUED
		EXEC -> [NOSCRIPT No matching script. Please use EVAL.]
		MULTI -> OK
		SCRIPT LOAD $SOURCE -> QUEUED
		EVALSHA $SHA 1 k -> QUEUED
		EVAL "redis.call('set','k',('x'):rep(1e6)) error('no')" 0 -> QUEUED
		INCR k -> QUEUED
		EXEC -> ["$SHA" 1 ERR …
		GET k -> "2"`))
}

func TestAScriptThatDeclaresNoKeysRunsWhereItsFirstIs(t *testing.T) {
	newLoneRig(t, Config{}).dial().play(`EVAL "return {redis.call('ping'),ARGV[1]}" 0 x -> [PONG "x"]`)
	newRig(t, Config{}).dial().play(`
		EVAL "return redis.pcall('incr','k')+redis.call('incr','{k}2')" 0 -> 2
		GET k -> "1"`)
}

func TestAPipelineKeepsItsOrderWhileScriptsAreCompiled(t *testing.T) {
	u := newRig(t, Config{}).dial()
	var pipeline string
	for i := range 100 {
		pipeline += encode("EVAL", fmt.Sprint("return redis.call('incr','k') --", i), fmt.Sprint(i%2), "k") + encode("INCR", "k")
	}
	u.send(pipeline)
	for i := range 200 {
		u.expect(fmt.Sprint(i + 1))
	}
}

func TestAScriptThatGetsNoTurnIsToldToTryAgain(t *testing.T) {
	u := newRig(t, Config{}).dial()
	compiler.run(func() { u.play(scripted("EVAL $SOURCE 1 k -> TRYAGAIN…")) })
}
