package tappet_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// The journal is left out, because its entries describe the repository as it was.
func TestEveryRelativeLinkResolves(t *testing.T) {
	checked := 0
	eachFile(t, ".md", func(page string, text []byte) {
		if strings.HasPrefix(page, "journal/") {
			return
		}
		for _, target := range relativeLinks(text) {
			checkLink(t, page, target)
			checked++
		}
	})
	if checked == 0 {
		t.Error("found no links")
	}
}

func checkLink(t *testing.T, page, target string) {
	path, anchor, _ := strings.Cut(target, "#")
	file := page
	if path != "" {
		file = filepath.Join(filepath.Dir(page), path)
	}
	_, err := os.Stat(file)
	if err != nil {
		t.Errorf("%s links to %s, but there is no such file", page, target)
	} else if anchor != "" && !slices.Contains(anchors(t, file), anchor) {
		t.Errorf("%s links to %s, but there is no such heading", page, target)
	}
}

func relativeLinks(markdown []byte) []string {
	prose := codeSpan.ReplaceAll(codeBlock.ReplaceAll(markdown, nil), nil)
	var targets []string
	for _, match := range link.FindAllStringSubmatch(string(prose), -1) {
		if !strings.Contains(match[1], "://") {
			targets = append(targets, match[1])
		}
	}
	return targets
}

// anchors returns the names that GitHub gives to the headings of a page.
func anchors(t *testing.T, page string) []string {
	markdown, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, match := range heading.FindAllSubmatch(codeBlock.ReplaceAll(markdown, nil), -1) {
		words := strings.ToLower(punctuation.ReplaceAllString(string(match[1]), ""))
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}
