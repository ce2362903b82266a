package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoErrorShowsThePasswordOfAURL(t *testing.T) {
	for _, url := range []string{
		"redis://app:hunter2@db:7001", "rediz://app:hunter2@db", "redis:/app:hunter2@db", "app:hunter2@db", "redis://hunter2@db", `redis://app:a"b@hunter2@db`,
	} {
		got := hidePasswords(fmt.Sprintf("%q is not %s", url, url), []string{"node", "--listen=" + url})
		if strings.Contains(got, "hunter2") || !strings.Contains(got, "@db") {
			t.Error(got)
		}
	}
}
