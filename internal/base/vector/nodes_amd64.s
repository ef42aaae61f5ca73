//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// FOUR_NODES loads sixteen bytes from an offset in each of four nodes: the even ones into a, and the odd ones into b.
#define FOUR_NODES(at, xa, a, xb, b) \
	VMOVDQU     (at)(SI), xa                          \
	VMOVDQU     (at+const_NodeSize)(SI), xb           \
	VINSERTI128 $1, (at+2*const_NodeSize)(SI), a, a \
	VINSERTI128 $1, (at+3*const_NodeSize)(SI), b, b

// RUNNING stores the running sums of y, which go on from those in carry.
#define RUNNING(y, carry, field) \
	VPSLLDQ    $8, y, Y0              \
	VADDPD     Y0, y, y               \
	VPERMILPD  $15, y, Y0             \
	VPERM2F128 $0x08, Y0, Y0, Y0      \
	VADDPD     Y0, y, y               \
	VPERMPD    $0xff, y, Y0           \
	VADDPD     carry, y, y            \
	VADDPD     Y0, carry, carry       \
	VMOVUPD    y, (field+8)(DI)(AX*8)

// Y8 and Y9 are the sums so far, and X10 the last ends. X13 stays negative while the ends rise.
TEXT ·indexAsm(SB), NOSPLIT, $0-17
	MOVQ         x+0(FP), DI
	MOVQ         nodes+8(FP), SI
	VBROADCASTSD ·consts+8(SB), Y14
	VPXOR        X8, X8, X8
	VPXOR        X9, X9, X9
	VPXOR        X10, X10, X10
	VPXOR        X11, X11, X11 // slack
	VPXOR        X12, X12, X12 // largest
	VPCMPEQD     X13, X13, X13
	XORL         AX, AX

four:
	FOUR_NODES(0, X1, Y1, X2, Y2)
	VPUNPCKLQDQ  Y2, Y1, Y3
	VPUNPCKHQDQ  Y2, Y1, Y4
	VANDPD       Y14, Y3, Y0
	VMAXPD       Y0, Y12, Y12
	VPMAXUW      Y4, Y11, Y11
	VEXTRACTI128 $1, Y4, X0
	VSHUFPS      $0x88, X0, X4, X4
	VCVTPS2PD    X4, Y4
	RUNNING(Y3, Y8, NodeIndex_SumV)
	RUNNING(Y4, Y9, NodeIndex_SumT)
	VMOVD        16(SI), X5
	VPINSRD      $1, (16+const_NodeSize)(SI), X5, X5
	VPINSRD      $2, (16+2*const_NodeSize)(SI), X5, X5
	VPINSRD      $3, (16+3*const_NodeSize)(SI), X5, X5
	VPSRLD       $16, X5, X5
	VPALIGNR     $12, X10, X5, X6
	VPSUBD       X5, X6, X6
	VPAND        X6, X13, X13
	VMOVDQA      X5, X10
	VPACKUSDW    X5, X5, X5
	VMOVQ        X5, (NodeIndex_Starts+2)(DI)(AX*2)
	ADDQ         $(4*const_NodeSize), SI
	ADDQ         $4, AX
	CMPQ         AX, $const_PageNodes
	JL           four

	VEXTRACTF128 $1, Y12, X0
	VMAXPD       X0, X12, X12
	VPERMILPD    $1, X12, X0
	VMAXSD       X0, X12, X12
	VMOVSD       X12, NodeIndex_Largest(DI)
	VEXTRACTI128 $1, Y11, X0
	VPMAXUW      X0, X11, X11
	VPSHUFD      $0x4e, X11, X0
	VPMAXUW      X0, X11, X11
	VPEXTRW      $2, X11, AX
	MOVW         AX, NodeIndex_Slack(DI)
	VMOVMSKPS    X13, AX
	CMPL         AX, $15
	SETEQ        ret+16(FP)
	VZEROUPPER
	RET
