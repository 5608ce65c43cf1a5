package api

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// An operator gives a watch's events as Solidity declares them. That tells both their topic and where each parameter stands.

const maxDeclaration = 2048

var (
	declarationForm = regexp.MustCompile(`(?s)^\s*(?:event\s+)?([\w$]+)\s*\((.*)\)\s*;?\s*$`)
	parameterForm   = regexp.MustCompile(`(?s)^\s*(\(.*\)[\[\]\d]*|[\w\[\]]+)(\s+indexed)?(?:\s+([\w$]+))?\s*$`)

	errDeclaration = errors.New(`must be as in Solidity, with full types, such as "Placed(uint256 indexed id, address trader)"; write an enum as uint8, ` +
		`a contract as address, and a struct as its types in brackets`)
)

// parameter is one of an event's. unfit, unless empty, says why it cannot be a subject.
type parameter struct {
	name  string
	at    order.LogWord
	unfit string
}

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

// parseDeclaration returns the signature that an event's topic is the hash of, and its parameters.
func parseDeclaration(text string) (signature string, parameters []parameter, err error) {
	whole := declarationForm.FindStringSubmatch(text)
	if whole == nil || len(text) > maxDeclaration {
		return "", nil, errDeclaration
	}
	var types []string
	var next order.LogWord
	var shifted string
	for _, part := range splitParameters(whole[2]) {
		match := parameterForm.FindStringSubmatch(part)
		if match == nil {
			return "", nil, errDeclaration
		}
		kind, p := strings.Join(strings.Fields(match[1]), ""), parameter{name: match[3]}
		dynamic := kind == "bytes" || kind == "string" || strings.HasSuffix(kind, "[]")
		compound := !dynamic && strings.ContainsAny(kind, "([")
		if match[2] != "" {
			next.Topic++
			p.at.Topic = next.Topic
		} else {
			if p.at.Word, p.unfit = next.Word, shifted; dynamic || compound {
				p.unfit = "is not one word of the log"
			}
			if next.Word++; compound {
				shifted = "follows a struct or a fixed array that is not indexed"
			}
		}
		types, parameters = append(types, kind), append(parameters, p)
	}
	signature = whole[1] + "(" + strings.Join(types, ",") + ")"
	if new(config.Selector).UnmarshalText([]byte(signature)) != nil || next.Topic > 3 {
		return "", nil, errDeclaration
	}
	return signature, parameters, nil
}

// watchedEvent finds the named parameters in a declaration.
func watchedEvent(declaration string, subject []string) (order.WatchedEvent, error) {
	signature, parameters, err := parseDeclaration(declaration)
	event := order.WatchedEvent{Signature: declaration, Topic: crypto.Keccak256Hash([]byte(signature))}
	if err != nil {
		return event, err
	}
	for _, name := range subject {
		i := slices.IndexFunc(parameters, func(p parameter) bool { return p.name == name && name != "" })
		if i < 0 {
			return event, fmt.Errorf("has no parameter named %q; names are not part of an event's topic, so give the subject that name here", excerpt(name))
		} else if parameters[i].unfit != "" {
			return event, fmt.Errorf("its parameter %s cannot be a subject, since it %s", name, parameters[i].unfit)
		}
		event.Subject = append(event.Subject, parameters[i].at)
	}
	return event, nil
}

// subjectNames undoes watchedEvent.
func subjectNames(event *order.WatchedEvent) (names []string) {
	_, parameters, _ := parseDeclaration(event.Signature) // One that was saved has been parsed.
	for _, at := range event.Subject {
		if i := slices.IndexFunc(parameters, func(p parameter) bool { return p.at == at }); i >= 0 {
			names = append(names, parameters[i].name)
		}
	}
	return names
}
