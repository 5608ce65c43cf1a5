// Compiles Perps.sol to perps.hex and perps.abi.json, and PullPerps.sol to pull.hex.
// Run it with `go generate ./internal/lab/perps`.
const fs = require("node:fs");
const { execFileSync } = require("node:child_process");

const content = fs.readFileSync("Perps.sol", "utf8");
const version = content.match(/pragma solidity ([\d.]+);/)[1];
const input = JSON.stringify({
  language: "Solidity",
  sources: { "Perps.sol": { content }, "PullPerps.sol": { content: fs.readFileSync("PullPerps.sol", "utf8") } },
  settings: {
    evmVersion: "cancun",
    viaIR: true,
    optimizer: { enabled: true, runs: 1000000 },
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", "evm.deployedBytecode.object"] } },
  },
});
const printed = execFileSync("npx", ["--yes", `--package=solc@${version}`, "solcjs", "--standard-json"], { input, encoding: "utf8" });
const output = JSON.parse(printed.slice(printed.indexOf("{")));
if (!output.contracts) {
  throw new Error(output.errors.map((e) => e.formattedMessage).join("\n"));
}
const { abi, evm } = output.contracts["Perps.sol"].Perps;
fs.writeFileSync("perps.hex", evm.deployedBytecode.object + "\n");
fs.writeFileSync("perps.abi.json", JSON.stringify(abi, null, 2) + "\n");
fs.writeFileSync("pull.hex", output.contracts["PullPerps.sol"].PullPerps.evm.deployedBytecode.object + "\n");
