package explain

import (
	_ "embed"
	"html/template"
	"io"
	"strings"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// A Page is a result as one page that needs no other file and no script.
type Page struct {
	Verdict string
	Checked string
	Text    string // the result, if it is not a story
	Story   *Story
}

type pageLine struct{ Mark, Class, Sentence, Place string }

// Write writes the page as HTML.
func (p Page) Write(w io.Writer) error {
	headline, details, _ := strings.Cut(p.Text, "\n")
	data := struct {
		Page
		Title, Headline string
		Chart           *chart
		Lines, Folded   []pageLine
		Notes           []string
	}{Page: p, Title: capital(headline), Notes: strings.FieldsFunc(details, func(r rune) bool { return r == '\n' })}
	if s := p.Story; s != nil {
		data.Title, data.Headline, data.Chart, data.Notes = capital(s.Anomaly), capital(s.headline()), s.chart(), s.notes()
		list := func(lines []Line) (list []pageLine) {
			for _, l := range lines {
				if l.Mark != "" {
					list = append(list, pageLine{l.Mark, l.class(), describe(&l.Op, s.Keys), s.place(l)})
				}
			}
			return list
		}
		data.Lines, data.Folded = list(s.lines), list(s.folded)
	}
	return pageTemplate.Execute(w, data)
}

func capital(text string) string {
	n := min(len(text), 1)
	return strings.ToUpper(text[:n]) + text[n:]
}

func (l Line) class() string {
	if l.Guilty {
		return "guilty"
	}
	return [...]string{Core: "core", Source: "cited", Around: "around"}[l.Role]
}
