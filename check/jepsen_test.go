package check_test

import (
	"testing"

	"github.com/harrowgate/tappet/check"
)

func TestABadJepsenHistoryDoesNotPassByItsSpelling(t *testing.T) {
	const (
		edn = "{:process 0,:type :invoke,:f :write,:value 1}\n{:process 0,:type :ok,:f :write,:value 1}\n"
		log = "0 :invoke :write 1\n0 :ok :write 1\n"
	)
	read := func(process, value string) string {
		return "{:process " + process + ",:type :invoke,:f :read}\n{:process " + process + ",:type :ok,:f :read,:value " + value + "}\n"
	}
	for text, passes := range map[string]bool{
		edn + read("1", "1"):                               true,
		edn + "{:process :nemesis,:type :info,:f :start}":  true,
		log + ":nemesis :info :start nil\n":                true,
		log + "1 :invoke :read nil\n1 :ok :read 1":         false, // perhaps cut from 12
		edn + read(":c1", "2"):                             false,
		edn + read(`"c1"`, "2"):                            false,
		edn + read("1", `"1"`):                             false,
		edn + read("1", "1.0"):                             false,
		log + ":c1 :invoke :read nil\n:c1 :ok :read 2\n":   false,
		log + `{"op":"get","keys":["register"]}` + "\n":    false,
		log + read("1", "2"):                               false,
		log + "1 :invoke :write 2\n1 :ok :write 3\n":       false,
		log + "1 :invoke :write 2\n1 :ok :read 2\n":        false,
		"0 :invoke :read [:a nil]\n0 :ok :read [:b nil]\n": false,
	} {
		result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "history", text)}, check.Options{})
		if passed := err == nil && result.Verdict == check.Valid; passed != passes {
			t.Errorf("%s\ngave %v, %v", text, result, err)
		}
	}
}
