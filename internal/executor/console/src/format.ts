// Numbers and times for people. Times are UTC, like the nodes' logs.

const grouped = new Intl.NumberFormat("en");
const rounded = new Intl.NumberFormat("en", {
  maximumFractionDigits: 3,
  maximumSignificantDigits: 3,
  roundingPriority: "morePrecision",
});

export const count = (n: number | bigint) => grouped.format(n);
export const coins = (wei: bigint) => rounded.format(Number(wei) / 1e18);
export const gwei = (wei: bigint) => rounded.format(Number(wei) / 1e9);
/** Every digit of an amount, in units of 10^decimals wei. */
export function exact(wei: bigint, decimals: 9 | 18): string {
  const unit = 10n ** BigInt(decimals);
  return `${count(wei / unit)}.${String(wei % unit).padStart(decimals, "0")}`.replace(/\.?0*$/, "");
}
export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const clock = (at: Date) => at.toISOString().slice(11, 19);
export const instant = (at?: Date) => at?.toISOString().replace("T", " ").replace("Z", " UTC");

const dayMs = 86_400_000;

export function duration(ms: number): string {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 100_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms >= 2 * dayMs) return `${Math.floor(ms / dayMs)} days`;
  return ms < 6_000_000 ? `${Math.round(ms / 60_000)} min` : `${(ms / 3_600_000).toFixed(1)} h`;
}
