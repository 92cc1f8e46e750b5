import { randomInt } from 'node:crypto';
import type { PeerCertificate } from 'node:tls';
import { nodeOf, origin, type Access } from '../trust/access.js';
import type { Trust } from './connection.js';
import { Node } from './node.js';

/** Requests are spread over so many nodes, so that a large cluster does not mean many cold connections. */
const NODES_IN_USE = 8;
const MOST_LEADERS = 100_000;

export interface NodeList {
  nodes: { id: number; http: string; state: string }[];
  directory_version: number;
}

/** The nodes that this client knows, in an order of its own, and the choice among them. */
export class Nodes implements Trust {
  #access: Access;
  #nodes: Node[] = [];
  #list: NodeList | undefined;
  /** Ids only rise, so a node up to this one that is not listed has been removed. */
  #highestId = 0;
  readonly #everListed = new Set<string>();
  readonly #leaders = new Map<string, string>();

  constructor(access: Access) {
    this.#access = access;
    this.addSeeds();
  }

  get access(): Access {
    return this.#access;
  }

  get all(): readonly Node[] {
    return this.#nodes;
  }

  get isListed(): boolean {
    return this.#list !== undefined;
  }

  refuses(certificate: PeerCertificate): boolean {
    const id = nodeOf(certificate) ?? Infinity;
    return (
      this.#access.hasRetired(certificate) ||
      (id <= this.#highestId && !this.#list?.nodes.some((node) => node.id === id))
    );
  }

  /** Takes a node's word on where a tenant's appends should go. Only a node that is already known is ever called. */
  noteLeader(tenant: string, header: string): void {
    if (this.#leaders.size >= MOST_LEADERS) this.#leaders.clear();
    const listed = this.#list?.nodes.find((node) => header === `${node.http}; scope=tenant`);
    if (listed) this.#leaders.set(tenant, origin(listed.http));
  }

  /**
   * For an append's first try, its tenant's leader if that is fit. Otherwise the least busy of the fittest nodes. Of
   * those that answer, one that the call has tried less often comes first.
   */
  choose(tried: readonly Node[], tenant?: string): Node {
    const now = performance.now();
    const address = tenant !== undefined && tried.length === 0 && this.#leaders.get(tenant);
    const leader = address && this.#nodes.find((node) => node.origin === address);
    if (leader && leader.rank(now) === 0) return leader;
    const cost = (node: Node) =>
      node.rank(now) + 4 * (tried.filter((each) => each === node).length + (node.down ? 2 : 0));
    let fittest: Node[] = [];
    let least = Infinity;
    for (const node of this.#nodes) {
      const its = cost(node);
      if (its < least) [fittest, least] = [[node], its];
      else if (its === least && fittest.push(node) >= NODES_IN_USE && least === 0) break;
    }
    return fittest.reduce((best, node) => (node.load < best.load ? node : best));
  }

  adopt(list: NodeList): void {
    if (list.nodes.length === 0 || list.directory_version < (this.#list?.directory_version ?? 0)) return;
    const states = new Map(list.nodes.map((node) => [origin(node.http), node.state]));
    this.#list = list;
    this.#highestId = Math.max(this.#highestId, ...list.nodes.map((node) => node.id));
    for (const [address, state] of states) this.#at(address).active = state === 'active';
    // A seed under another name may be the only way in, so it stays while it answers, as a last resort.
    const unlisted = this.#nodes.filter((node) => !states.has(node.origin));
    for (const node of unlisted) node.active = false;
    const gone = unlisted.filter((node) => node.down || this.#everListed.has(node.origin));
    for (const address of states.keys()) this.#everListed.add(address);
    this.#nodes = this.#nodes.filter((node) => !gone.includes(node));
    for (const node of [...gone, ...this.#nodes.filter((each) => each.isRefused)]) {
      node.hangUp(new Error('it is no longer in the cluster'));
    }
  }

  /**
   * A certificate is checked only when its connection is made, so all are made again. Seeds that are all new may be of
   * another cluster. Otherwise the nodes that it has found stay, since the seeds may be down.
   */
  renew(access: Access): void {
    const isSame = access.seeds.some((seed) => this.#access.seeds.includes(seed) || this.#everListed.has(seed));
    this.#access = access;
    this.#list = undefined;
    this.#highestId = 0;
    const old = this.#nodes.splice(0);
    this.addSeeds();
    for (const node of old) if (isSame && this.#everListed.has(node.origin)) this.#at(node.origin);
    for (const node of old) node.hangUp(new Error('the profile or the roots have changed'));
  }

  addSeeds(): void {
    for (const seed of this.#access.seeds) this.#at(seed);
  }

  #at(address: string): Node {
    let node = this.#nodes.find((each) => each.origin === address);
    if (!node) {
      node = new Node(address, this);
      this.#nodes.splice(randomInt(this.#nodes.length + 1), 0, node);
    }
    return node;
  }
}
