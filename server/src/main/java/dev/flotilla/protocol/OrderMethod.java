package dev.flotilla.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.order.Order;
import dev.flotilla.wire.order.Receipt;

/** A kind of call that must not be carried out late. See {@link OrderSender}. */
public record OrderMethod<Q extends MessageLite, A extends MessageLite>(
    Method<Order, Receipt> carrier, Parser<Q> request, Parser<A> answer) {

  OrderMethod(int number, String name, Parser<Q> request, Parser<A> answer) {
    this(
        new Method<>(number, name, Lane.REQUEST, Order.parser(), Receipt.parser()),
        request,
        answer);
  }
}
