package check_test

import (
	"fmt"
	"strings"
	"testing"
)

const ednWrite = "{:process 0, :type :invoke, :f :write, :value 1}\n"

// B837.
func TestAnEventInAnEDNCommentIsRefused(t *testing.T) {
	const hidden = "; {:process 0, :type :ok, :f :write, :value 1}\n"
	for _, text := range []string{ednWrite + hidden, hidden + ednWrite, "[" + ednWrite + "; a note\n" + hidden + "]"} {
		if r, err := checkParts(t, text); err == nil || !strings.Contains(err.Error(), "commented out") {
			t.Errorf("%s: %v, %v", text, r, err)
		}
	}
}

// B1191.
func TestNoShapeOfCommentHidesAnEvent(t *testing.T) {
	for text, hides := range map[string]bool{
		"; {:process 0, :type\n;  :ok, :f :write, :value 1}\n": true,
		"; 0 :ok :write 1\n": true,
		"{:process 0, :type :ok, :f :write,\n; :value 1}\n; {:process 1, :type :invoke, :f :read,\n :value 1}": true,
		`{:process 0, :type :info, :f :write, :value 1, :error "lost; :type :fail"} ; :info is unknown`:        false,
	} {
		if r, err := checkParts(t, ednWrite+text); (err != nil) != hides || hides && !strings.Contains(err.Error(), "commented out") {
			t.Errorf("%s: %v, %v", text, r, err)
		}
	}
}

// B845.
func TestClojuresOwnFormsAreRefusedOnlyWhereTheyMatter(t *testing.T) {
	for _, form := range []string{`#object[a.B 0x5b "B@5b}"]`, "1/2", "#:db{:error :timeout}", "##Inf", `#"etc\d"`, `[\} 0x1]`} {
		for event, usable := range map[string]bool{
			"{:process 0, :type :info, :f :write, :exception {:data %s}, :value 1}": true,
			"{:value %s, :process :nemesis, :type :info, :f :start}":                true,
			"{:process 0, :type :ok, :f :write, :value %s}":                         false,
		} {
			if r, err := checkParts(t, ednWrite+fmt.Sprintf(event, form)); (err == nil) != usable {
				t.Errorf("%s with %s: %v, %v", event, form, r, err)
			}
		}
	}
}
