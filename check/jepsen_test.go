package check_test

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/check"
)

const loggedWrite = "0 :invoke :write 1\n0 :ok :write 1\n"

func TestAFailedCASMeansTheSameInEverySpelling(t *testing.T) {
	inLog := loggedWrite + "0 :invoke :cas [1 2]\n0 :fail :cas [1 2]"
	inEDN := func(more string) string {
		return ednOp("write", "1", "1") + edn("0", "invoke", "cas", "[1 2]") + edn("0", "fail", "cas", "[1 2]"+more)
	}
	checkSpellings(t, []spelling{{"a log", inLog + "\n", "valid"}, {"EDN", inEDN(""), "valid"}})
	checkSpellingsWith(t, check.Options{StrictCAS: true}, []spelling{
		{"a cas that found another value", inLog + "\n", "invalid"},
		{"the same in EDN", inEDN(""), "invalid"},
		{"a cas with an error", inLog + "\tno leader\n", "valid"},
		{"the same in EDN", inEDN(", :error :no-leader"), "valid"},
		{"the failure of another cas", loggedWrite + "0 :invoke :cas [1 2]\n0 :fail :cas [3 4]\n", "not what process 0 invoked"},
	})
}

func TestWhatElseIsInAJepsenLogChangesNoVerdict(t *testing.T) {
	const runner = "2027-01-08 10:00:01,000{GMT}\tINFO\t[jepsen test runner] jepsen.core: "
	failure := func(text string) string { return "7\t:invoke\t:cas\t[5 6]\n7\t:info\t:cas\t[5 6]\t" + text + "\n" }
	for name, other := range map[string]string{
		"the test":               runner + "Running test:\n{:remote {},\n :gen ({:type :invoke,\n        :f :read} {:type :info :f :start}),\n :types #{:ok :fail}}\n",
		"the results":            runner + "{:valid? true,\n :configs ({:last-op {:process 0,\n   :type :ok,\n   :f :write}})}\n",
		"the checker's progress": runner + "{:space 2048, :op {:process 35, :type :ok, :f :read, :value 18}}\n",
		"a bracket first":        "[main] INFO jepsen.cli - Test options\n",
		"a URL":                  failure("no reply from http://db.test/kv/seat"),
		"an open quote":          failure(`indeterminate: can't parse "x] :)`),
		"a stack and a body":     failure("java.io.IOException: 500\n\tat jepsen.core$invoke_op_BANG_.invoke(core.clj:267) ~[jepsen.jar:na]\n" + `{"errorCode":300}`),
	} {
		read := other + loggedWrite + "1 :invoke :read nil\n1 :ok :read "
		checkSpellings(t, []spelling{{name, read + "1\n", "valid"}, {name, read + "nil\n", "invalid"}})
	}
	checkSpellings(t, []spelling{{"two tests", loggedWrite + runner + "Running test:\n1 :invoke :read nil\n1 :ok :read nil\n", "a second test"}})
}

func TestEllesShortForms(t *testing.T) {
	ops := func(fields, read, saw string) string {
		return fmt.Sprintf("{%s :type :invoke :value [[:append 7 1]]} {%[1]s :type :ok :value [[:append 7 1]]}\n"+
			"{%[1]s :type :invoke :value [%s]} {%[1]s :type :ok :value [%[3]s]}\n", fields, read, saw)
	}
	for _, fields := range []string{":process 0", "", ":process 0 :f :write", ":process 0 :f :txn :error nil"} {
		checkSpellings(t, []spelling{
			{fields, ops(fields, "[:r 7 nil]", "[:r 7 [1]]"), "valid"},
			{fields, ops(fields, "[:r 7]", "[:r 7 []]"), "invalid"},
			{fields, ops(fields, "[:r 7]", "[:r 7]"), "must be [f key value]"},
		})
	}
}

func TestATimeThatStepsBackIsRefusedOnlyIfItMatters(t *testing.T) {
	// The write's completion was stamped 9 µs before the read's invocation, and written after it.
	raced := func(saw string) string {
		return edn("0", "invoke", "write", "1, :time 1000") + edn("1", "invoke", "read", "nil, :time 20000") +
			edn("0", "ok", "write", "1, :time 11000") + edn("1", "ok", "read", saw+", :time 30000")
	}
	checkSpellings(t, []spelling{
		{"right either way", raced("1"), "valid"},
		{"wrong either way", raced("2"), "invalid"},
		{"stale only by its times", raced("nil"), "h:3: :time 11000 follows 20000"},
	})
}

func TestARefusalNamesItsCause(t *testing.T) {
	const op = `{"op":"del","keys":["k"],"call":%s,"return":2,"outcome":"ok"}`
	checkSpellings(t, []spelling{
		{"an array", "[\n" + fmt.Sprintf(op, "1") + "\n]\n", "in an array"},
		{"an array that begins with a fault", `[{"fault":"a kill","call":1}]`, "in an array"},
		{"a fraction", fmt.Sprintf(op, "1.0"), "integer"},
		{"an exponent", fmt.Sprintf(op, "1e+18"), "integer"},
		{"no function", "{:process 0 :type :invoke :value 1}", ":f is missing"},
		{"no processes", "{:type :invoke :f :read} {:type :invoke :f :read}", ":process is missing"},
	})
}
