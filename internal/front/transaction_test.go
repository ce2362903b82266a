package front

import (
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
)

func TestATransactionRunsAtExec(t *testing.T) {
	r := newRig(t, Config{})
	u, other := r.dial(), r.dial()
	u.play(`
		EXEC -> ERR EXEC without MULTI
		DISCARD -> ERR DISCARD without MULTI
		MULTI -> OK
		SET {t}a ann -> QUEUED
		INCR {t}a -> QUEUED
		PING -> QUEUED
		INCR {t}n -> QUEUED
		MGET {t}a {t}b -> QUEUED`)
	other.play("GET {t}a -> nil")
	u.play(`
		EXEC -> [OK ERR value is not an integer or out of range PONG 1 ["ann" nil]]
		multi -> OK
		INCR {t}n -> QUEUED
		DISCARD -> OK
		GET {t}n -> "1"
		MULTI -> OK
		EXEC -> []
		MULTI -> OK
		ECHO hi -> QUEUED
		EXEC -> ["hi"]
		MULTI -> OK
		INCR {t}n -> QUEUED
		QUIT -> OK`)
	other.play(`GET {t}n -> "1"`)
}

func TestACommandThatCannotBeQueuedDoomsItsTransaction(t *testing.T) {
	u, token := newRig(t, Config{}).dial(), uuid.Must(uuid.NewV7()).String()
	for _, line := range []string{
		"NOSUCH -> ERR unknown command…",
		"GET -> ERR wrong number…",
		"GET " + strings.Repeat("k", 5000) + " -> ERR a key may be…",
		"MULTI -> ERR Command 'multi' not allowed inside a transaction",
		"DBSIZE -> ERR Command 'dbsize' not allowed inside a transaction",
		"ONCE k " + token + " INCR k -> ERR a command in a transaction cannot have a token…",
		"SET k exec ONCE " + token + " -> ERR a command in a transaction cannot have a token…",
	} {
		u.play("MULTI -> OK\nINCR k -> QUEUED\n" + line + "\nINCR k -> QUEUED\nEXEC -> " + string(errDoomed) + "\nGET k -> nil")
	}
}

func TestAnExecThatIsRefusedEndsItsTransaction(t *testing.T) {
	u, token := newRig(t, Config{}).dial(), uuid.Must(uuid.NewV7()).String()
	for _, line := range []string{
		"EXEC now -> EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command",
		"ONCE k soon EXEC -> EXECABORT Transaction discarded because of: a token must be…",
		"FIRST forged ONCE k " + token + " EXEC -> UNCERTAIN…",
	} {
		u.play("MULTI -> OK\nINCR k -> QUEUED\n" + line + "\nGET k -> nil")
	}
}

func TestATransactionWithATokenRunsOnceOnAnyConnection(t *testing.T) {
	r := newRig(t, Config{})
	u, other := r.dial(), r.dial()
	u.send(encode("CLIENT", "TICKET"))
	words := strings.NewReplacer("$T", strings.Trim(u.reply(), `"`), "$A", uuid.Must(uuid.NewV7()).String())
	const queue = "MULTI -> OK\nINCR {t}n -> QUEUED\nGET {t}none -> QUEUED\n"
	u.play(words.Replace(queue + "FIRST $T ONCE {t} $A EXEC -> [1 nil]"))
	other.play(words.Replace("HELLO 3 -> {…\n" + queue + "ONCE {t}n $A EXEC -> [1 nil]\n" +
		queue + "INCR {t}n -> QUEUED\nONCE {t}n $A EXEC -> ERR this token was used with other arguments…\n" + `GET {t}n -> "1"`))
}

func TestOnlyExecIsRedirected(t *testing.T) {
	r := newRig(t, Config{})
	r.setIntercept(func(req *group.Request) bool { req.Answer(group.Moved, 3); return true })
	r.dial().play(`
		MULTI -> OK
		INCR foo -> QUEUED
		EXEC -> MOVED 12182 10.0.0.3:7001
		PING -> PONG`)
}

func TestATransactionIsBounded(t *testing.T) {
	u := newRig(t, Config{}).dial()
	for line, most := range map[string]int{
		encode("SET", "k", strings.Repeat("v", command.ValueBytesMax)): 7,
		encode("SET", "k", "v", "NX"):                                  transactionArgumentsMax / 4,
	} {
		queue := func() {
			u.play("DEL k -> …\nMULTI -> OK")
			u.send(strings.Repeat(line, most))
			for range most {
				u.expect("QUEUED")
			}
		}
		queue()
		u.send(line)
		u.expect(string(errTransactionSize))
		u.play("EXEC -> EXECABORT…\nEXISTS k -> 0")
		queue()
		u.play("EXEC -> […\nEXISTS k -> 1")
	}
}
