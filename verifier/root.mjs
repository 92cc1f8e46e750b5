// The "Trust roots" section of docs/reference/formats.md.
import { X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { H } from './encoding.mjs';

const KEY_EPOCH_BITS = 24n;
const REMOVED = (1n << 62n) - 1n;
const ROOT_SETTINGS = ['cluster', 'directory-version', 'authority-floor', 'key-floor', 'authority-key',
  'directory-members', 'directory-generation', 'routes-version', 'shard-signers'];

/** Which cluster is meant, by `cluster` or by `authority` 0, and which of its keys are known to be retired. */
export class Root {
  cluster;
  authority;
  version = 0n;
  authorityFloor = 0n;
  shardSigners = 0n;
  directoryGeneration = 0n;
  keyFloors = new Map();
  authorityKeys = new Map();
  directoryMembers = new Map();

  /** `argument` is a cluster's id, or the path of a trust.root, a profile, a ca.pem or a genesis. */
  constructor(argument) {
    if (/^[0-9a-f]{64}$/i.test(argument)) {
      this.cluster = Buffer.from(argument, 'hex');
      return;
    }
    const file = readFileSync(argument);
    const text = file.toString();
    try {
      if (file[0] === 1) this.cluster = H('hw1.genesis', file);
      else if (text.includes('-----BEGIN CERTIFICATE')) this.#readPem(text);
      else this.#readSettings(text);
    } catch (error) {
      throw new Error(`${argument} is not a trust root: ${error.message}`);
    }
  }

  isRetired({ node, rank }) {
    return rank < (this.keyFloors.get(node) ?? 0n) || rank < this.authorityFloor << KEY_EPOCH_BITS;
  }

  describe() {
    if (this.version === 0n) return 'the root knew of no retirements';
    const nodes = (removed) => [...this.keyFloors].filter(([, floor]) => (floor === REMOVED) === removed)
      .map(([node]) => Number(node)).sort((a, b) => a - b);
    const retired = [
      this.authorityFloor > 0n && `authorities before ${this.authorityFloor}`,
      nodes(true).length > 0 && `removed nodes [${nodes(true).join(', ')}]`,
      nodes(false).length > 0 && `old keys of nodes [${nodes(false).join(', ')}]`,
    ].filter(Boolean);
    return `the root knew the retirements up to directory version ${this.version}: ${retired.join(', ') || 'none'}`;
  }

  #readPem(text) {
    const settings = [...text.matchAll(/^[ \t]*#: (.*)$/gm)].map(([, setting]) => setting);
    if (settings.length > 0) {
      this.#readSettings(settings.join('\n'));
      return;
    }
    const remark = /# Hawser cluster ([0-9a-f]{64})/.exec(text);
    if (remark) {
      this.cluster = hex(remark[1]);
      return;
    }
    const first = (text.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [])
      .map((pem) => new X509Certificate(pem).toLegacyObject().subject)
      .find((subject) => subject.CN === 'Hawser authority 0');
    if (!first) throw new Error('it names neither the cluster nor "Hawser authority 0"');
    this.authority = hex(first.OU);
  }

  #readSettings(text) {
    const settings = text.split(/\r\n|\r|\n/).map((line) => line.trim()).filter((line) => line && !line.startsWith('#'))
      .map((line) => {
        const [, name, value] = /^([a-z-]+)\s*=\s*(.*?)(?:\s+#.*)?$/.exec(line) ?? [];
        if (!name) throw new Error('a line is not "name = value"');
        return { name, value };
      });
    const all = (name) => settings.filter((each) => each.name === name).map((each) => each.value);
    const unknown = settings.find(({ name }) => !ROOT_SETTINGS.includes(name));
    if (unknown && all('certificate-key').length === 0) throw new Error(`unknown setting "${unknown.name}"`);

    const one = (name, absent) => {
      if (all(name).length > 1) throw new Error(`${name} is set twice`);
      return all(name)[0] ?? absent;
    };
    const table = (name, parse) => {
      const rows = all(name).map((line) => line.split(/ +/));
      const map = new Map(rows.map(([key, ...values]) => [decimal(key), parse(values.join(' '))]));
      if (map.size < rows.length) throw new Error(`a ${name} is given twice`);
      return map;
    };
    this.cluster = hex(one('cluster', ''));
    this.version = decimal(one('directory-version', '0'));
    this.authorityFloor = decimal(one('authority-floor', '0'));
    this.shardSigners = decimal(one('shard-signers', '0'));
    this.directoryGeneration = decimal(one('directory-generation', '0'));
    decimal(one('routes-version', '0')); // Only clients use it.
    this.keyFloors = table('key-floor', (rank) => (rank === 'removed' ? REMOVED : decimal(rank)));
    this.authorityKeys = table('authority-key', hex);
    this.directoryMembers = table('directory-members', (nodes) => nodes.split(' ').map(decimal));
    if (ROOT_SETTINGS.slice(1).some((name) => all(name).length > 0)
      && !(this.authorityKeys.has(this.authorityFloor) && this.directoryMembers.has(0n))) {
      throw new Error('it lacks an authority-key or directory-members');
    }
  }
}

function hex(text) {
  if (!/^[0-9a-f]{64}$/.test(text)) throw new Error('a cluster id or a key is not 64 lower-case hex digits');
  return Buffer.from(text, 'hex');
}

function decimal(text) {
  if (!/^[0-9]+$/.test(text)) throw new Error('a number is not plain digits');
  return BigInt(text);
}
