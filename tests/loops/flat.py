"""Keeps the gradients of a generated loop's head in one flat tensor. The replay knows none of it."""

import torch


class Flat:
    def __init__(self, recipe, model):
        self._recipe = recipe
        parameters = list(model.head.parameters()) if recipe.flat else []
        sizes = [each.numel() for each in parameters]
        self._flat = torch.zeros(sum(sizes))
        parts = zip(parameters, self._flat.split(sizes), strict=True)
        self._views = {each: part.view_as(each) for each, part in parts}
        self.buffers = [self._flat] if recipe.flat == "buffers" else []
        self._put_away()

    def before_backward(self, number):
        if self._recipe.clears_flat_first and number % self._recipe.update_every == 0:
            self._flat.zero_()
        self.take_out()

    def after_backward(self):
        for parameter, view in self._views.items() if self.buffers else ():
            view.copy_(parameter.grad)
        self._put_away()

    def take_out(self):
        for parameter, view in self._views.items():
            parameter.grad = view.clone() if self.buffers else view

    def after_update(self, number):
        if not self._recipe.clears_flat_first and (number + 1) % self._recipe.update_every == 0:
            self._flat.zero_()
        self._put_away()

    def _put_away(self):
        for parameter, view in self._views.items():
            parameter.grad = None if self.buffers else view
