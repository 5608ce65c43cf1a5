package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// An operator gives a watch's events as Solidity declares them. That tells both their topic and where each parameter stands.

const maxDeclaration, maxIndexed = 2048, 3

var (
	comments        = regexp.MustCompile(`(?s)//[^\n]*|/\*.*?\*/`)
	declarationForm = regexp.MustCompile(`(?s)^\s*(?:event\s+)?([\w$]+)\s*\((.*)\)\s*(anonymous)?\s*;?\s*$`)
	// A parameter is a struct's members or a type's name, any dimensions, whether it is indexed, and its name.
	parameterForm = regexp.MustCompile(`(?s)^\s*(?:(?:tuple\s*)?\((.*)\)|([\w$.]+)(?:\s+payable\b)?)((?:\s*\[\s*\d*\s*\])*)(\s*\bindexed\b)?(?:\s*\b([\w$]+))?\s*$`)
	dimension     = regexp.MustCompile(`\[(\d*)\]`)

	fullTypes = map[string]string{"uint": "uint256", "int": "int256"}
)

// parameter is one of an event's, or a member of a struct.
type parameter struct {
	name string
	// kind is its type as a signature has it.
	kind    string
	indexed bool
	// words is its size, unless it is dynamic. Then it has one word in its place, and the rest elsewhere.
	words   int
	dynamic bool
	at      order.LogWord
}

func (p *parameter) isOneWord() bool { return !p.dynamic && !strings.ContainsAny(p.kind, "([") }

// splitParameters cuts at the commas that no brackets enclose.
func splitParameters(list string) (parts []string) {
	depth, start := 0, 0
	for i, c := range list {
		switch {
		case c == '(':
			depth++
		case c == ')':
			depth--
		case c == ',' && depth == 0:
			parts, start = append(parts, list[start:i]), i+1
		}
	}
	return append(parts, list[start:])
}

// parseParameters also returns their types, in brackets.
func parseParameters(list string) (parameters []parameter, kinds string, _ error) {
	var each []string
	for _, part := range splitParameters(list) {
		p, err := parseParameter(part)
		if err != nil {
			return nil, "", err
		}
		parameters, each = append(parameters, p), append(each, p.kind)
	}
	return parameters, "(" + strings.Join(each, ",") + ")", nil
}

func parseParameter(text string) (parameter, error) {
	match := parameterForm.FindStringSubmatch(text)
	if match == nil {
		return parameter{}, fmt.Errorf(`has the parameter %q, which is not a type, "indexed" if it is, and a name`, excerpt(strings.TrimSpace(text)))
	}
	p := parameter{name: match[5], kind: cmp.Or(fullTypes[match[2]], match[2]), indexed: match[4] != "", words: 1}
	if p.dynamic = p.kind == "bytes" || p.kind == "string"; p.kind == "" {
		members, kinds, err := parseParameters(match[1])
		if err != nil {
			return p, err
		}
		p.kind, p.words = kinds, 0
		for _, member := range members {
			p.words, p.dynamic = p.words+member.words, p.dynamic || member.dynamic
		}
	} else if new(config.Selector).UnmarshalText([]byte("f("+p.kind+")")) != nil {
		return p, fmt.Errorf("has the type %q, which is none of Solidity's own: write an enum as uint8, a contract as address, and a struct as its members in brackets", excerpt(p.kind))
	}
	for _, size := range dimension.FindAllStringSubmatch(strings.Join(strings.Fields(match[3]), ""), -1) {
		count, _ := strconv.ParseUint(size[1], 10, 16) // A greater one counts as the most, which is past any subject.
		p.kind, p.words, p.dynamic = p.kind+size[0], min(p.words*int(count), math.MaxUint16+1), p.dynamic || size[1] == ""
	}
	if p.dynamic {
		p.words = 1
	}
	return p, nil
}

// parseDeclaration returns the signature that an event's topic is the hash of, its parameters, and how many topics its logs have.
func parseDeclaration(text string) (signature string, parameters []parameter, topics uint8, err error) {
	plain := strings.Map(func(r rune) rune { // It may have been copied from a web page.
		if unicode.IsSpace(r) || r == '\ufeff' {
			return ' '
		}
		return r
	}, comments.ReplaceAllString(text, " "))
	whole := declarationForm.FindStringSubmatch(plain)
	switch {
	case len(text) > maxDeclaration:
		return "", nil, 0, fmt.Errorf("is longer than %d bytes", maxDeclaration)
	case whole == nil:
		return "", nil, 0, errors.New(`must be as in Solidity, such as "Placed(uint256 indexed id, address trader)"`)
	case whole[3] != "":
		return "", nil, 0, errors.New("is anonymous, so its logs have no topic by which to find them")
	}
	if parameters, signature, err = parseParameters(whole[2]); err != nil {
		return "", nil, 0, err
	}
	word := 0
	for i := range parameters {
		switch p := &parameters[i]; {
		case p.name != "" && slices.ContainsFunc(parameters[:i], func(earlier parameter) bool { return earlier.name == p.name }):
			return "", nil, 0, fmt.Errorf("has two parameters named %q", excerpt(p.name))
		case p.indexed && topics == maxIndexed:
			return "", nil, 0, fmt.Errorf("has more than %d indexed parameters, which no log can", maxIndexed)
		case p.indexed:
			topics++
			p.at.Topic = topics
		case word > math.MaxUint16:
			return "", nil, 0, fmt.Errorf("has more than %d words of data", math.MaxUint16)
		default:
			p.at.Word, word = uint16(word), word+p.words
		}
	}
	return whole[1] + signature, parameters, 1 + topics, nil
}

// watchedEvent finds the named parameters in a declaration.
func watchedEvent(declaration string, subject []string) (order.WatchedEvent, error) {
	signature, parameters, topics, err := parseDeclaration(declaration)
	event := order.WatchedEvent{Signature: declaration, Topic: crypto.Keccak256Hash([]byte(signature)), Topics: topics}
	if err != nil {
		return event, err
	}
	for _, name := range subject {
		name = strings.TrimSpace(name)
		switch i := slices.IndexFunc(parameters, func(p parameter) bool { return p.name == name && name != "" }); {
		case i < 0:
			return event, fmt.Errorf("has no parameter named %q; names are not part of an event's topic, so give the subject that name here", excerpt(name))
		case !parameters[i].indexed && !parameters[i].isOneWord():
			return event, fmt.Errorf("its parameter %s cannot be a subject, since it is not one word of the log", name)
		case slices.Contains(event.Subject, parameters[i].at):
			return event, fmt.Errorf("its parameter %s is in the subject twice", name)
		default:
			event.Subject = append(event.Subject, parameters[i].at)
		}
	}
	return event, nil
}

// subjectNames undoes watchedEvent.
func subjectNames(event *order.WatchedEvent) (names []string) {
	_, parameters, _, _ := parseDeclaration(event.Signature) // One that was saved has been parsed.
	for _, at := range event.Subject {
		if i := slices.IndexFunc(parameters, func(p parameter) bool { return p.at == at }); i >= 0 {
			names = append(names, parameters[i].name)
		}
	}
	return names
}
