import { Connection, type Trust } from './connection.js';
import { Exchange } from './exchange.js';

/** Silence is counted in ticks, so that a pause of this process is not held against a node. */
export const TICK_MS = 25;
/** The longest round trip that is allowed for. */
export const FARTHEST_MS = 700;
const PROBE_AFTER_MS = 100;
const LEAST_PROBE_WAIT_MS = 200;
const LONGEST_PROBE_MS = 3000;
const REDIAL_MS = 500;
const AVOID_MS = 5000;
const MOST_CONNECTIONS = 128;
const PROBE = { method: 'GET', path: '/healthz' } as const;

/** One address: its connections, the requests that wait for one, and whether anything there still answers. */
export class Node {
  /** It has failed or gone silent, and has sent nothing since. */
  down = false;
  /** False for a node that is draining or absent. */
  active = true;
  /** How long its answers have lately taken. */
  usualMs = 0;
  /** Its quickest answer, which shows how far away it is. */
  quickestMs = Infinity;
  readonly #trust: Trust;
  readonly #idle: Connection[] = [];
  readonly #running = new Set<Exchange>();
  /** Those of the running that end by themselves soon. Only they count towards the limit. */
  readonly #brief = new Set<Exchange>();
  readonly #waiting = new Set<Exchange>();
  /** Never run to its end. A new iterator would walk past every deleted entry again. */
  readonly #turns = this.#waiting.values();
  #probe: Exchange | undefined;
  #sinceProbeMs = 0;
  #usualProbeMs = 0;
  #silentMs = 0;
  #avoidedUntil = 0;

  constructor(
    readonly origin: string,
    trust: Trust,
  ) {
    this.#trust = trust;
  }

  get load(): number {
    return this.#brief.size + this.#waiting.size;
  }

  get isRefused(): boolean {
    return [...this.#idle, ...Array.from(this.#running, (each) => each.connection)].some((each) => each?.isRefused);
  }

  /** Lower is better. */
  rank(now: number): number {
    return this.down ? 3 : now < this.#avoidedUntil ? 2 : this.active ? 0 : 1;
  }

  send(exchange: Exchange): void {
    const { endless, polls } = exchange.request;
    if (!endless && !polls && exchange !== this.#probe) {
      if (this.#brief.size >= MOST_CONNECTIONS) {
        this.#waiting.add(exchange);
        return;
      }
      this.#brief.add(exchange);
    }
    this.#running.add(exchange);
    exchange.start(this.#idle.pop() ?? new Connection(this.origin, this.#trust));
  }

  release(exchange: Exchange, reusable: boolean): void {
    const { connection } = exchange;
    exchange.connection = undefined;
    if (connection && reusable) this.#idle.push(connection);
    else connection?.destroy();
    this.#running.delete(exchange);
    this.#waiting.delete(exchange);
    const tookMs = performance.now() - exchange.startedAt;
    if (reusable) this.quickestMs = Math.min(this.quickestMs, tookMs, FARTHEST_MS);
    if (!this.#brief.delete(exchange)) return;
    if (reusable) this.usualMs += (tookMs - this.usualMs) / 16;
    if (this.#waiting.size === 0) return;
    const next = this.#turns.next().value;
    if (next && this.#waiting.delete(next)) this.send(next);
  }

  heard(): void {
    this.#silentMs = 0;
    this.down = false;
  }

  failed(): void {
    this.down = true;
  }

  /** For a node that answers, but could not serve what another could. It may be cut off from its peers. */
  avoid(): void {
    this.#avoidedUntil = performance.now() + AVOID_MS;
  }

  /** Probes a node that is quiet. If that is not answered either, its requests fail, provided that another can take them. */
  tick(anotherIsUp: boolean, nearestMs: number): void {
    this.#sinceProbeMs += TICK_MS;
    this.#silentMs = this.#running.size > 0 ? this.#silentMs + TICK_MS : 0;
    // A probe on a new connection takes three round trips.
    const probeMs = Math.max(2 * this.#usualProbeMs, 3 * (this.quickestMs < Infinity ? this.quickestMs : nearestMs));
    if (this.#silentMs > PROBE_AFTER_MS + LEAST_PROBE_WAIT_MS + probeMs) this.down = true;
    if (this.down && anotherIsUp && this.#silentMs > PROBE_AFTER_MS) {
      this.hangUp(new Error('it does not answer'), this.#probe);
    }
    if (this.#probe) {
      if (this.#sinceProbeMs > LONGEST_PROBE_MS) this.#probe.fail(new Error('it does not answer'));
    } else if (this.down ? this.#sinceProbeMs >= REDIAL_MS : this.#silentMs >= PROBE_AFTER_MS) {
      this.#sendProbe();
    }
  }

  /** Closes the connections, and fails their requests. */
  hangUp(error: Error, spared?: Exchange): void {
    for (const connection of this.#idle.splice(0)) connection.destroy();
    for (const exchange of [...this.#waiting, ...this.#running]) {
      if (exchange !== spared) exchange.fail(error);
    }
  }

  #sendProbe(): void {
    this.#sinceProbeMs = 0;
    this.#probe = new Exchange(this, PROBE, (outcome) => {
      this.#probe = undefined;
      if (outcome instanceof Error) return;
      // A busy node earns more time by degrees, so that one freeze does not make the next dearer.
      this.#usualProbeMs += Math.min(2 * TICK_MS, (this.#sinceProbeMs - this.#usualProbeMs) / 4);
    });
    this.send(this.#probe);
  }
}
