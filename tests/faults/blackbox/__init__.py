"""Recording clients and a history checker that use only the public interface.

This package depends on the Python standard library alone, so it can be copied to any machine.
"""
