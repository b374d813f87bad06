# Linear work on collections was priced as quadratic

**Found by.** An independent tester (a model), as a regression of charging every JDK call by its operands.

**How it showed.** With 8,000 elements, loops over `Stack.empty`, `Set.containsAll` and `BitSet.flip`, and one `Set.removeAll`, exceeded the budget. A cyclic map
was rejected as the key of an identity set. So was a format with a long number after `%%`. A serializable `String::compareTo` did not deserialize.

**Cause.** Those methods, `setElementAt` and `offsetByCodePoints` paid for their whole receiver. `removeAll` paid for the product of both sizes, and each key for
its content. The pattern for widths took the second `%` for a specifier's start. A serialized reference names the instrumenter's bridge, which the compiler's
`$deserializeLambda$` does not know.

**Fix.** They pay for their arguments or their offset, as `removeAll` does on a set that is larger than its argument. An identity table's key, or one with the
jar's own `hashCode`, is not traversed. The pattern skips `%%`. `$deserializeLambda$` first maps a bridge back to its target, and the result is still metered.

**Cost.** A lookup whose key is a collection also checks the table's class. A bridge's name depends on its class's methods, so a serialized reference is
valid only while that class is unchanged, as a serialized lambda is.

**Test.** `CallBudgetTest`, the cases from `drained stack` to `serialized bound reference`. `small set difference`, `long code point offsets`, `cyclic key` and
`serialized allocation` show that the expensive forms are still rejected.
