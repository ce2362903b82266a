package front

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/resp"
)

func TestACommandThatIsTooLargeKeepsItsConnection(t *testing.T) {
	u := newRig(t, Config{}).dial()
	keys := slices.Repeat([]string{"k"}, resp.ArgumentsMax)
	for tooLarge, want := range map[string]string{
		encode(append([]string{"DEL"}, keys...)...):       "ERR a command may have at most 131072 arguments",
		encode("SET", "k", strings.Repeat(bigValue, 200)): "ERR a command may be at most 8 MiB",
	} {
		u.send("SET k 1\r\n" + tooLarge + "MULTI\r\nINCR k\r\n" + tooLarge + "EXEC\r\nGET k\r\n")
		u.expect("OK", want, "OK", "QUEUED", want, "EXECABORT…", `"1"`)
	}
	u.send(encode(append([]string{"EXISTS"}, keys[:100_000]...)...) + encode(append([]string{"DEL"}, keys[1:]...)...))
	u.expect("100000", "ERR this request would read or change too many…")
	u.send(encode(append([]string{"DEL"}, keys[:32_768]...)...))
	u.expect("1")
}

// Its replies are far more than the node keeps, and its commands more than the kernel does.
func TestAPipelineThatIsWrittenBeforeAnyReplyIsReadIsAnswered(t *testing.T) {
	const pairs = 10_000
	u := newRig(t, Config{}).dial()
	key := "{k}" + bigValue[:3000]
	u.send(encode("SET", "k", bigValue[:20_000]))
	u.expect("OK")
	u.send(strings.Repeat(encode("INCR", key)+"GET k\r\n", pairs))
	for i := range pairs {
		u.expect(fmt.Sprint(i+1), `"vvv…`)
	}
	u.play("PING -> PONG")
}
