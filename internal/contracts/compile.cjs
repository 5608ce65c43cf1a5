// Compiles the Solidity files of one folder, for `go generate`. That is the current one unless --in names another. --with adds a file from elsewhere.
// Each argument is Contract.part=file, where the part is runtime, creation or abi.
const fs = require("node:fs");
const { execFileSync } = require("node:child_process");
const { basename } = require("node:path");
const { parseArgs } = require("node:util");

const { values, positionals } = parseArgs({ options: { in: { type: "string", default: "." }, with: { type: "string" } }, allowPositionals: true });
process.chdir(values.in);

const names = fs.readdirSync(".").filter((name) => name.endsWith(".sol"));
const sources = Object.fromEntries(names.map((name) => [name, { content: fs.readFileSync(name, "utf8") }]));
if (values.with) {
  sources[basename(values.with)] = { content: fs.readFileSync(values.with, "utf8") };
}
const version = sources[names[0]].content.match(/pragma solidity ([\d.]+);/)[1];
const input = JSON.stringify({
  language: "Solidity",
  sources,
  settings: {
    evmVersion: "cancun",
    viaIR: true,
    optimizer: { enabled: true, runs: 1000000 },
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object", "evm.deployedBytecode.object"] } },
  },
});
const printed = execFileSync("npx", ["--yes", `--package=solc@${version}`, "solcjs", "--standard-json"], { input, encoding: "utf8" });
const output = JSON.parse(printed.slice(printed.indexOf("{")));
const errors = (output.errors ?? []).filter((e) => e.severity === "error");
if (errors.length > 0) {
  throw new Error(errors.map((e) => e.formattedMessage).join("\n"));
}
const contracts = Object.assign({}, ...Object.values(output.contracts));
for (const argument of positionals) {
  const [, name, part, file] = argument.match(/^(\w+)\.(\w+)=(.+)$/);
  const { abi, evm } = contracts[name];
  const parts = { runtime: evm.deployedBytecode.object, creation: evm.bytecode.object, abi: JSON.stringify(abi, null, 2) };
  fs.writeFileSync(file, `${parts[part]}\n`);
}
