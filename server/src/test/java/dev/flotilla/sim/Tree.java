package dev.flotilla.sim;

import static java.util.Arrays.compareUnsigned;

import java.util.Arrays;

/** An immutable sorted map, as a treap, so that keeping a version costs nothing. Null is empty. */
record Tree(byte[] key, byte[] value, int priority, Tree left, Tree right) {
  static Tree put(Tree tree, byte[] key, byte[] value) {
    if (tree == null) {
      int hash = Arrays.hashCode(key) * 0x9e3779b9;
      return new Tree(key, value, (hash ^ (hash >>> 15)) * 0x85ebca6b, null, null);
    }
    int order = compareUnsigned(key, tree.key);
    if (order == 0) {
      return new Tree(key, value, tree.priority, tree.left, tree.right);
    }
    if (order < 0) {
      Tree left = put(tree.left, key, value);
      return left.priority > tree.priority
          ? left.with(left.left, tree.with(left.right, tree.right))
          : tree.with(left, tree.right);
    }
    Tree right = put(tree.right, key, value);
    return right.priority > tree.priority
        ? right.with(tree.with(tree.left, right.left), right.right)
        : tree.with(tree.left, right);
  }

  /** Removes the keys from {@code from} up to, and without, {@code until}. */
  static Tree remove(Tree tree, byte[] from, byte[] until) {
    if (tree == null) {
      return null;
    }
    if (compareUnsigned(tree.key, from) < 0) {
      return tree.with(tree.left, remove(tree.right, from, until));
    }
    if (compareUnsigned(tree.key, until) >= 0) {
      return tree.with(remove(tree.left, from, until), tree.right);
    }
    return join(remove(tree.left, from, until), remove(tree.right, from, until));
  }

  /** The node with the least key at or after {@code key}, or null. */
  static Tree ceiling(Tree tree, byte[] key) {
    Tree best = null;
    while (tree != null) {
      int order = compareUnsigned(key, tree.key);
      if (order == 0) {
        return tree;
      }
      best = order < 0 ? tree : best;
      tree = order < 0 ? tree.left : tree.right;
    }
    return best;
  }

  /** The least key above {@code key}. */
  static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static Tree join(Tree low, Tree high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.priority > high.priority
        ? low.with(low.left, join(low.right, high))
        : high.with(join(low, high.left), high.right);
  }

  private Tree with(Tree newLeft, Tree newRight) {
    return newLeft == left && newRight == right
        ? this
        : new Tree(key, value, priority, newLeft, newRight);
  }
}
